# The tail of `national`: overtaken tasks, workers' speeds and bulk workers

## The problem

`national` needs a p99 within 2 s for each tenant, and 4 s beside a worker at 60% of its speed. On separate machines with IFMA, one run each, 0.5.0 had 2.3 s and 11.4 s, and on an earlier set up to 81 s with a slow machine.
With [work conservation](work-conservation.md) both were 1.7 s. The slowest 1% were boosting jobs of several parts, which spent 1.8 s in a worker's queue, 1.3 s computing and 0.1 s waiting for dispatch. The workers were 41% idle.

**The limit** for such a job is one part, about 0.4 s, since 5 parts fit 12 threads. The rest is the order of tasks and the number of copies.

## Method

The figures below are simulated. [simulate_tail.cc](../prototypes/tail/simulate_tail.cc) caches the compiled plans, adds faults, and prints the queues and each worker's tasks. Its `national` has round trips of 3 ms and key links of 200 MB/s.
At a compute factor of 1.7 it gives 2.0 s and 189 s for the batches, where the machines had 1.7 s and 180 s. It does not spread one task over threads, and its key link ignores ranks.

## What the traces showed

| Observation | Change |
|---|---|
| **A worker of 4 threads had 80 tasks.** A task was sent past all those of a greater rank, without limit. Those could not move, and their scratch space displaced the checks, which slowed the worker further. One seed in eight collapsed to 227 s | A task that should have finished 0.1 s ago counts before every new one. After another second, the worker gets no spare task |
| Parts of 0.4 s went to a worker in fours, to share passes that save 6%. They counted as short, because the test used the time of one chunk | Long tasks are sent singly, by the time of the whole part |
| The worker that had run a network counted as 3.3 times slower, because its plan's estimate omits the second run and the encodings | A worker is compared with the pool's tasks of the same protection, and no task weighs more than 0.25 s |
| One job of 30 records exceeded the allowance of 1.6 core-seconds, and so was a backlog | Two long parts per thread are no backlog, up to 0.5 s of the pool and 8 core-seconds |
| A long task's delay in rank depended on the flows that were open at its arrival. One network waited 100 s behind younger ones | The delay uses the mean speed of virtual time, and is its compute time plus at most 0.15 s |
| A small miss went to the worker that was receiving a network's gigabyte, the only one that did not defer it, and took 5 s | It waits for another worker |
| A miss yielded to resident work for up to 20 transfer times, even beside free memory | It yields only if it evicts keys, or transfers are scarce |
| Successive bulk tasks went to three different workers, and emptied the caches of each | A vacated worker keeps its position for 10 s |
| Batches queued for one worker without bound | After 60 s, short tasks reserve 1.1 times their cores instead of 1.5 |

## Each change by itself

The worst tenant's p99 in seconds, as the mean and maximum of 8 to 12 seeds, with the plans of e745cd1b and networks at 0.3 to 0.5 of their cost. Each row removes one change from those that existed then, so rows do not compare with each other.
The seeds' spread is large, and only the bold rows exceed it clearly.

| Removed | Compute factor | Without it | With it |
|---|---|---|---|
| **The first three changes and the miss beside free memory** | 2.3, one worker at 60% | 32 (227) | 3.3 (6.6) |
| **Overdue tasks** | 1.8 | 2.5 (11.1) | 1.4 (2.1) |
| Long tasks singly | 2.3, one slow | 3.9 (6.3) | 3.3 (6.6) |
| The worker's speed | 2.3, one slow | 3.5 (6.3) | 3.3 (6.6) |
| The allowance | 2.3, one slow | 3.6 (14.3) | 2.7 (5.9) |
| The shorter delay in rank, by a factor of 1 instead of 2 | 2.3, one slow | 3.2 (5.8) | 2.7 (5.9) |
| The mean speed of virtual time | 1.3 | The slowest batch: 71 (114) | 70 (89) |
| Avoiding a long transfer | 1.3 | 2.9 (4.6) | 2.1 (4.2) |
| The miss beside free memory | 1.3 | 2.3 (3.3) | 2.1 (4.2) |
| The vacated worker | 1.3, one slow | 2.3 (4.4) | 1.5 (1.8) |

## All together

With the cheaper boosting plans, segment checks and encodings of 2 ns per byte, the scheduler of e745cd1b against the final one. These are means and maximums of eight seeds, in seconds.

| Case | Worst tenant's p99 before | After | Slowest batch before | After |
|---|---|---|---|---|
| Compute factor 1.6 | 1.9 (5.7) | 1.3 (1.9) | 42 (44) | 42 (44) |
| One worker at 60% | 1.7 (5.6) | 1.4 (1.8) | 47 (69) | 53 (70) |
| A key rotation and a crash | 2.5 (4.8) | 1.4 (1.8) | 43 (54) | 52 (95) |
| Compute factor 2.6 | 2.9 (4.6) | 1.3 (1.6) | 97 (98) | 96 (97) |
| One worker at 60% | 2.6 (5.6) | 1.1 (1.6) | 150 (210) | 161 (186) |

**The batches gained nothing from the scheduler.** At the factor of 1.6, the p99 of all jobs together rose by 0.02 to 0.14 s.

## A slow link

The existing test of a link of 20 Mbit/s failed at 2.08 s against 2. It had passed by luck: over 26 times of the fault, the old scheduler took 1.63 to 2.05 s. Each result that trickled in counted as progress.
Now a computed task, or a result whose storing was slow, excuses only the tasks that store theirs. The same 26 cases take 1.11 to 1.21 s.

My first version, which discounted only computed tasks, changed nothing. The second took the delay from the attempt, which a hedge had already removed, so the late result ended the stall: 2.7 to 3.8 s.

## Tried and not kept

The code is in [first-switches.patch](../prototypes/tail/first-switches.patch), [backlog-shares.patch](../prototypes/tail/backlog-shares.patch) and [bulk-reservations.patch](../prototypes/tail/bulk-reservations.patch), except for the third row's.

| Option | Outcome |
|---|---|
| **Short tasks also reserve the workers that their keys need** | With the old boosting plans it gave 0.85 s instead of 1.2, for batches of 86 s instead of 33, and was committed. With the new ones it gave 3.6 s instead of 1.3, and 104 s instead of 42: batches waited a minute, and then took three workers at once. Removed. No variant of its threshold matched the removal in both figures |
| No spare task only for those that would overtake | Committed first. A backlog could take the slot that a light tenant had just been denied, so the rule now applies to every rank |
| A holder costs more if the task displaces another; a slow worker costs more as a loader; the next miss starts once the keys have arrived; bulk loads do not count as scarce transfers | All within the spread |
| The reservation falls from the first second of a batch's wait | Batches 109 s instead of 147, but 2.6 s instead of 1.7 |
| The larger allowance in every pool | A fifth more jobs exceeded 10 s after a fault of `full-size` |
| Recalling or repeating a slow worker's tasks | Not built. Once a worker has at most one spare long task, little is left to move |

## What stands in the way

On machines with AVX2 only, f142c166 had 2.14 s and 165 s in one run. That still had the reservation by keys, and reported no check for its batches. A network's two tasks took 110 s together there, so the batches need about two of the four workers.
A network's keys take 1.07 of a worker's 1.17 GB, so its idle threads serve few short tasks. The final rules have not run on separate machines.
