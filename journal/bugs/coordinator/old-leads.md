# Four leads of early reviews (K39)

**Found by** reviews of code that has since been rewritten, by reading (promises G7 and G8). Each has now been run.

| Lead | Result | Test |
|---|---|---|
| A coordinator aborts at the thread limit | Repeated. With `prlimit --nproc=1` on both coordinators of an unprivileged cluster, the leader kept serving, but the standby aborted at its takeover. Its hashing pool had no thread yet. A node now starts each pool's first thread with its process, and a pool works with those that it has | `test_standby_needs_no_further_thread_for_its_takeover` |
| About 43,000 metadata recoveries exhaust the epochs | Repeated, with a copy of the shard's record whose epoch is 2^32 - 1. A ninth digit made admission numbers sort below the deleted range. Such an epoch now has the prefix `g`, and lower ones keep their form | `AdmissionTest.AdmissionNumbersIncreaseBeyondEpochsOf32Bits` |
| A long job keeps abandoned uploads charged | Refuted. They are deleted by their own prefix, without waiting for lower admission numbers | `AdmissionTest.ALongJobKeepsNoAbandonedUploadCharged` |
| Concurrent jobs of several parts fill the input quota, and wait 5 minutes | Refuted. Each reserves its whole size at its start | `AdmissionTest.OfConcurrentBatchesNearTheQuotaOneCanFinish` |

**Cost.** Up to three idle threads per node. The threads of gRPC and of the name resolver still start on demand.
