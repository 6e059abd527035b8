# Review of the data path and the limits

Model-reviewed: a model that wrote none of the code read the changes since 0.1.0 in
`src/{common,store,coordinator,gateway,metadata,daemon}`, their `.proto` files, and early start in the
worker and the scheduler. It read only some of their tests. No person has reviewed it.

No path was found that loses an acknowledged result, restores a deleted one, gives a wrong answer or
breaks P1 to P5.

## Fixed

| Finding | Consequence | Test |
|---|---|---|
| A tenant's result bytes were committed only when they crossed a multiple of 16 MiB | With a smaller quota, a tenant that deleted everything was refused for ever after a change of coordinator, with nothing left to delete. The step is now at most 0.1% of the quota | `ARestartOfTheCoordinatorsKeepsTheUsageOfASmallResultQuota`; it failed before the fix |
| `TermContext::Commit` always passed a callback to the session | The rule that an unawaited commit starts no etcd transaction never applied | None |
| After that fix, the merger tests' fake session called the null callback | `coordinator_test` aborted | Those tests |
| The manual allowed a gateway to be upgraded before the workers | A 0.1.0 worker ignores `awaits_acceptance`. In that order 8 tasks failed during 25 jobs; the jobs still succeeded. By reading, such a worker can also store a result that no record names. `docs/operations.md` now gives the order | One run, not a test |

## Checked by running

| Check | Result |
|---|---|
| The 153 store, common, gateway, coordinator and cluster tests under AddressSanitizer and UndefinedBehaviorSanitizer, at 5a35a9f | All pass, none skipped, no report from any process |
| A local 0.1.0 cluster upgraded node by node (both coordinators together), with the 0.1.0 client and its keys | Every job succeeded. A result that 0.1.0 had stored decrypted to the same file |
| `openssl s_client` against a gateway on a processor with VAES: both GCM key sizes under TLS 1.2 and 1.3, ChaCha20, and a TLS 1.3 key update | An HTTP/2 ping came back each time |
| `TrimLog` on a full disk. It makes RocksDB write files, and Debian's build aborts on some failed writes | A failed options file is ignored, and a failed manifest gives `DISK_FULL`. The first is now `IndexKeepsItsCommitsIfTheLogCannotBeTrimmed`; the second took 281 forced changes of the limit |

Power loss with direct I/O was only read: a commit writes, calls `fdatasync` on the segment and then
commits the index, and a failed write fails every change of that segment.

A wrong guess: the full-disk test first aborted inside RocksDB. The test itself had kept an
`IndexBatch` alive while it closed the index.

## Not fixed

| Finding | Consequence | Why it stays |
|---|---|---|
| A gateway charges a call before the coordinator checks for revocation | A revoked certificate can use up its own tenant's call rate and memory share until it expires | Gateways would need the revocation lists. Fixed in 0.3.0, where they have them |
| Inputs have no byte quota, and each repeated upload of a part is a new object | A tenant can fill the stores. Unused uploads stay until every older admission and job has ended | Needs a count per admission in the coordinator. Fixed in 0.3.0 (noisy-tenant.md) |
| The error in a tenant's result bytes adds up over changes of coordinator | Up to one step each time. An operator can only raise the quota | A recount would list every job |
| `ListJobs`, and the merger once per tenant that it merges, scan all unarchived jobs of the cell on the event loop | Up to 250,000 entries per call while archival lags. Not measured | The hash map is faster for every job |
| Each metadata recovery adds 100,000 to the epoch, and a ticket has 32 bits for it | After about 43,000 recoveries new inputs would sort below the collected range and be refused. Ordinary restarts do not count | The ticket's format is stored |
| Two recoveries from the same old log choose the same epoch | The second can meet the first one's tombstones | Needs the same lost writes twice |
| `SplitMessage` splits only top-level repeated fields | A worker's command or report is never split; only the gateways' streams are bounded | They are far below 128 MiB |
| 256 connections that send nothing hold all of a store's handshake slots | New connections wait for the handshake timeout; open ones are unaffected | Without the limit they would take threads instead |
| The gateway uses `transport::ThreadSet`, and the GCM provider serves gRPC too | Both belong in `src/common` | Only a move |

A search for similar code shows no repeated logic in these directories: its pairs are declarations and
lists of constants.
