# A store's catch-up started again after each timeout

**Found** while examining four runs of the [fault check](../../decisions/fault-check.md) on an overloaded machine, in which an emptied
store or a spare did not serve within 150 s. The bug is real, but explains at most part of one of the three runs whose
records were read.

**Cause.** After any error, `PeerFollower` compared names from the first one again, and took the peer's newest log head
as its target. Copied objects stayed, but each round first read all earlier pages and copied everything written since. If
errors came more often than that took, the store never served. The status also kept an error until the next round ended,
so a whole refill showed "the peer has not yet connected to this process".

**Fix.** The follower keeps its target, its position and its current page until the peer's incarnation changes. A resumed
round therefore does what one slow round would. Progress clears the error. The first attempt read the current page again,
which then had the new writes, and one test still failed.

**Cost.** One page and the backup markers per peer stay in memory between rounds. No format changes.

**Tests.** In `SlowStoreLinkTest`, `ARefillResumesAfterATimeout`, both `ATimeoutDoesNotAddLaterWrites...` and
`ACatchUpThatProgressesReportsNoError` fail without the fix. `ARefillStartsAgainAfterItsPeersRestart` fails if the state
outlives the incarnation.

## Measurements

Real programs on tmpfs, each in a network namespace. The group starts with 10,000 jobs, half of them deleted, and grows
from row to row. Cells give the time until an emptied store serves, and what it received. The load is 20 to 60 jobs/s, of
which half are deleted. These are single runs on 32 shared cores, so compare bytes and CPU time more than seconds.

| Condition | 2e55e21, load average 70 | 45e2e42, 80 to 110 | Fixed, 10 to 40 |
|---|---|---|---|
| No load | 2.5 s, 68 MB, 1.4 s of CPU | 4.0 s, 68 MB, 1.4 s of CPU | 1.3 s, 68 MB, 1.2 s of CPU |
| Load | 4.5 s, 71 MB | 4.8 s, 70 MB | 2.4 s, 71 MB |
| Load; the store is stopped for 90 of every 100 ms | 49 s, 94 MB | 46 s, 90 MB | 16 s, 83 MB |
| Load; 20 Mbit/s | 53 s, 124 MB | 47 s, 100 MB | 49 s, 118 MB |
| 20 jobs/s; 20 Mbit/s; the peers' packets are dropped for 7 of every 10 s; a new group of 10,000 jobs | Not run | Unfinished at 200 s and 192 MB | 141 s, 123 MB |
| The same at 55 jobs/s, from 14,000 jobs | Not run | Not run | Unfinished at 150 s and 182 MB |

## The fault check's failures were mostly starvation

In two of the three runs, a follower still showed the error of its first half second. So it was in its first round, and
none of its calls had timed out. That also holds for one follower of the third run; only the other had a timeout.

| Run | Uploaded keys; submissions | Median submission during the refill | In the other clusters at that time |
|---|---|---|---|
| Seed 3 | 1.1 GB; 12,282 | 2.3 to 2.9 s | 1.9 to 7.4 s |
| Seed 1 | 3.0 GB; 75,720 | 0.3 to 1.0 s | 0.3 to 0.8 s |

With less load on the machine, that median was 0.03 s. The fix will not make the check pass on such a machine.

## Remaining limits

- The comparison reads a live index, so it ends only if the store copies faster than the group's retained data grows.
- A restart of the store or of a peer starts the comparison again. Copied objects stay.
