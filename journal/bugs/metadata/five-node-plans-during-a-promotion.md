# Three flaws in the restart plans of five nodes

**Found by** reading `restart_plan.cc` for [the restart of three voters](four-of-five-do-not-restart.md). None was reproduced on real nodes: each needs a power loss within a promotion, or a pause within a start.

| Flaw | Effect | Fix | `RestartPlanTest` |
|---|---|---|---|
| A fourth voter's promotion is not committed, so all three earlier voters start, and two of them are a quorum | A write on the leader and on a disk that is now old can be lost | A second voter first copies the most recent log | `TwoOldLogsOfThreeCommittedVotersDoNotStartTogether` |
| The promoted member has the most recent log and the first name, but is no elector yet | Every plan was refused | An elector with an equal log suffices | `FiveResumeIfThePromotedMemberIsFirstAmongEqualLogs` |
| Plans of five nodes had no `omitted_tokens` | With three voters, two plans could start two old logs, as [among three nodes](../../decisions/metadata-faulty-disks.md#the-models) | A plan that starts an old log or a sole voter has them | `FiveNameTheOmittedTokenIfAnOldLogStarts` |

A plan that starts only the most recent logs needs no token, and so does not depend on a link to the omitted node. The models have no uncommitted entries, so only these tests cover the first two.
