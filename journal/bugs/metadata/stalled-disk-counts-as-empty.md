# A stalled metadata disk counted as empty

**Found by** a tester of [the handling of faulty disks](../../decisions/metadata-faulty-disks.md), which introduced it (promises P1 and G2, within A2). Accepted jobs were lost.

**How it showed.** Ten jobs were accepted on a and b while c was down. a returned with an old disk, and b's intact disk stalled for 50 or 70 s with its log outside the page cache.
After about 40 s, a and c resumed without the jobs. b then rejoined and erased the only copy. That happened in 3 of 3 runs; 0.5.0 waited.

**Cause.** An abandoned read returned `IO_ERROR`, and `PublishLog` took 30 s of that code for corruption. The rule was written for a device that reports errors, but the code stands for almost every `errno`.

**Fix.** A log is read, lost or unknown. A node with an unknown log publishes no stop token, like one that is down, and reports a disk error, so that four of five can restart without it.
The causes that count as loss are now listed, and every other one is unknown.

| Result of the read | Before | Now |
|---|---|---|
| No log, or a wrong checksum | Lost | Lost |
| A timeout, or another `errno` such as `EACCES`, `EMFILE`, `ENOMEM` or `ESTALE` | Lost after 30 s | Unknown without a limit |
| `EIO`, `EBADMSG`, `EUCLEAN`, `ELOOP`, `ENOTDIR` or `EISDIR` | Lost after 30 s | The same, but any other result restarts the 30 s |

**The same mistake elsewhere.**

| Where | Before | Now |
|---|---|---|
| `etcd/node-name` is empty | The intact log was a "copy of another node's", and a write was lost | Only a valid name of another node proves a copy |
| The retained log cannot be read | Omitted at once | As the current log |
| The log cannot be read before a join or a sole voter's start | Erased in favor of the retained one | The start fails |
| The log is readable, but the earlier read of its cluster identifier failed | It could seem to be of another history | Unknown. Found by reading, and has no test |

**Rejected: every read error is unknown.** Three nodes would then never restart beside a dead disk, which G7 promises and the fault check requires. That was tried once and [was a regression](suspect-metadata-log-omitted.md).
No rule can give both: the two other nodes see the same states whether or not one of them is old. So a device that returns `EIO` for 30 s and then recovers still counts as a corrupt disk, and beside an old one can lose writes.
[That is a known issue](unreadable-log-beside-old-disk.md).

**Cost.** Three nodes do not restart while the reads of one hang or are refused. A log with a bad sector beside a retained one blocks that node's join of a sole voter.

**Tests.** `SupervisorTest.ALogOnAHungDiskNeverCountsAsLost` and `.AnEmptyOwnerFileDoesNotDiscardTheLog` both lost the write with the earlier program.
`.AnUnreadableLogIsNotErasedInFavorOfARetainedOne` and `LogErrorTest` were run only with the fix. The tester's scenario now loses none of 10 jobs.
`metadata_restart.pml` has reads that time out (262,881 states with three nodes, 433,916 with five), and refutes `TIMEOUT_COUNTS_AS_EMPTY`.
