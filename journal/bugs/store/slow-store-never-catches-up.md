# A store on a slow link never caught up

**Found by** an independent test of the core.

**How it showed.** A restarted store on a link of 20 Mbit/s had missed 41 MB in parts of 10 MB, which take 17 s. After
140 s it had received 281 MB, stored none, and reported "catching up with slot 1: no response within 7.4 s". A running
store on such a link never got its third copies, although it served.

**Cause.** Timeouts assumed a least rate, and ended a transfer whose bytes were arriving. Its retry started from zero.

| Timeout | Assumed | Affected |
|---|---|---|
| `Channel` | 4 MiB/s per connection | Catch-up, anti-entropy, repair, spares, and all of the next two rows |
| `QuorumCall` | 4 MiB/s | Keys, inputs, results, backup and restore |
| `PeerClient` | 10 MB/s | Intermediate values between workers |
| `MessageStream` | Each message within 10 s | Links to a coordinator, whose heartbeats wait behind a large message |

**Fix.** Each timeout is still the earliest time of a failure, but is extended while the transfer makes progress.

- A frame is read in pieces, each of which is progress. They grow from 16 to 512 KiB on a fast link, which keeps most of
  the gain of `SO_RCVLOWAT` (data-path.md).
- A server reports once a second that a request is still arriving. The client's own writes would prove nothing, because
  the kernel of a paused peer accepts bytes too. An earlier release ignores these frames.
- Only a call that is older than a second makes progress, so nothing changes on a fast link. A call that started after
  the timeout of the oldest one does not extend that, so a call to a hung disk still fails under traffic.
- A quorum operation waits only if the transfers that make progress could decide it.
- The timeout was also what freed the backlog of a slow store. So a request to a replica with a backlog of 16 MiB now
  ends with its operation, and a connection whose calls are all cancelled is not extended.

The read of a key from another worker keeps its fixed timeout. It is followed by one read from the stores, which does
finish, and which is faster if the slow link is that worker's.

**Not chosen.** Fetching by range, or a smaller window after a timeout, would only lower the least rate, and only for
catch-up.

**Cost.** More reads per large frame, whose CPU time was not measured. An operation on a slow link now takes as long as
its bytes need instead of failing. A peer that stops is detected 5 s after its last progress. The least rate is 16 KiB
per connection in 5 s. A link that drops from a high rate to below 100 kB/s within one frame may restart that frame.

**Tests.** `SlowStoreLinkTest`, `ChannelTest.ATransferOnASlowLinkTakesAsLongAsItNeeds` and the three that follow it,
`CoordinatorLinkTest.StaysAttachedWhileALargeMessageCrossesASlowLink` and `PeerClientTest`.

## Regression: a write stayed in a slow group

**Found by** an independent test of this fix. With two stores of one of two groups at 0.5 Mbit/s, a job of 0.5 s had no
result after 130 s. Before the fix it took 24 s.

**Cause.** The timeout was also what moved a write to another group, and a group counted as slow only after a write.

**Fix.** After 11 s, plus 1 s per 4 MiB, the write of an input or a result marks its group as slow. If a group that it
has not tried is healthy, it continues there. The abandoned write may still finish, so the new object's name gets a
suffix. A result with that suffix makes the archival delete the job's other results, as after a losing attempt. Inputs
are deleted by prefix in all groups anyway.

**Rejected.** Failing the write, as before: if every group is slow, the retries could alternate between them forever.
Keeping the name: a deleted job would leave a copy of its result in the slow group.

**Cost.** If a node's own link is slow, it may send a payload once to each group. A key stays in its slow group.

**Tests.** `SimulatedGroupTest.AWriteOnASlowLinkIsRedirectedToAHealthyGroup` and `.AWriteFinishesIfEveryGroupIsOnASlowLink`,
and `AdmissionTest.TheAbandonedWriteOfARedirectedResultIsDeleted`.
