# One corrupt log kept three nodes down after another disk was briefly slow

**Found by** a tester of [the handling of faulty disks](../../decisions/metadata-faulty-disks.md), which introduced it (promise G7). Nothing is lost.

**How it showed.** After a rolling restart and a power loss, b's log was damaged near its start, and c's disk was slow or full for 10 s. The cluster was still down after 130 s.

**Cause.** c counted as failing, so every plan omitted it and started b, whose etcd exited. b's count of failures overtook c's, but b was never omitted:
`IsLogRedundant` looked for a more recent log among the voters that b's intact prefix lists, and the rolling restart had replaced those identifiers.

**Fix.** The voters of the most recent log count too. c keeps its count until it has a quorum, which does no harm once b's can exceed it.

**Test.** `RestartPlanTest.OmitsAFailingMemberWhoseTruncatedLogListsOnlyFormerVoters`.
