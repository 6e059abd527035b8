# The scenario `national`

## What it runs

The models are really fitted and converted: `bench/convert_national_models.py` writes them, the benchmark embeds them, and a test repeats the conversion. A generator of random trees was the first plan. It would have needed
its own evidence that depths, shared thresholds and leaf ranges equal the libraries', and those decide the ring and the layout.

| Question | Choice |
|---|---|
| Private weights | Each tenant shuffles the trees and changes every weight and leaf by up to 0.1%, so no plan, constant or check is shared. They are not models of the catalog, whose subscribers would share plans and constants |
| The keys' size | Only the keys of the unmerged plans that jobs run, in the seeded form. Counting both halves, or the keys for all batch sizes, would have let every key fit |
| Workspace | 4 GB, as on a 16 GB worker. The default third of the scaled-down key budget would be 0.6 GB |
| Batches | 20 per tenant and circuit, in a cycle. Copies of one batch have the same slots, and would never merge |
| The network | Four layers of 64 at `max_error` 0.01. No plan meets the default |

A job has 4 records on average, and a tree grid at first held one record. So the 1,250 boosting jobs of a minute were 5,000 runs, which the first estimate had missed.

## Bulk tasks and memory

With 2 tenants and 2 workers, small boosting jobs waited 48 s in a worker's queue, while logistic jobs passed them. A worker switches threads between steps, but a ReLU network's task holds 1.6 GB of keys and most of the
workspace to its end. The scheduler knew neither.

| Option | Outcome |
|---|---|
| Stream the network's keys, so that small tasks may evict them | Each of 14 bootstraps of a chunk would fetch up to 1.3 GB again: about 29 core-s (calculated) |
| Do not cache a long task's constants | Each bootstrap would encode them again |
| Let small requests pass in the worker's queue | Those that do not fit beside the task would still wait |
| **Place a task only where it fits beside the bulk tasks, and limit the workers that those may crowd** | Chosen |

A bulk task is one of at least 3 s by the plan's estimate. It crowds a worker if the bulk tasks there take over half of its keys, workspace or threads. Short tasks reserve 1.5 times the cores that they have lately used, but bulk tasks
always get a quarter of the workers, and all of them 30 s after the last short task.

A part of a grid plan also had up to 13 records, which one thread computes in turn: 1.5 s with two runs. For batches up to 64, a part now has at most 0.25 s.

## Result: the limits are missed

Commit 37379729 ran on separate machines: 4 workers of 4 cores with AVX-512 IFMA, and 1.6 GB for keys each. No result was wrong. Each column is one run.

| 5,000 jobs a minute offered | 120 s | 45 s, afterwards |
|---|---|---|
| Completed a minute | 2,870 | 4,010 |
| p50 | 15.8 s | 0.35 s |
| p99, and the worst tenant's | 172 s, 187 s | None: 195 jobs were open at the stop |
| Share of the linear check | 0.40 | 0.36 |

In the longer run the workers were 96% busy, and no other role above 42%. No ReLU job finished, and one of two large boosting jobs took 94 s.
The slowest jobs spent 170 s outside the measured phases, probably in retries: 5,695 submissions were answered as overloaded.

### Where the time goes

The pool has 960 core-s a minute. The limit is calculated from single runs of each plan with IFMA: one run per task, warm constants, and no merging. A ReLU chunk counts both runs.

| Work | Jobs a minute | Limit, core-s a minute | Measured core-s per job | Times the offered jobs | Share of the linear check |
|---|---|---|---|---|---|
| Logistic | 2,500 | 1 | 0.0005 | 1 | 0.40 |
| Framingham, NEWS2, CKD-EPI | 1,250 | 173 | 0.26, 0.27, 0.39 | 380 | 0 to 0.07 |
| XGBoost, LightGBM | 1,250 | 250 | 0.67, 0.68 | 840 | 0.39, 0.60 |
| Boosting of 8,192 records | 1 | 10 | 28 | 28 | 0 |
| ReLU network | 2 | 160 | None finished | | |
| Sum | | About 600 | | Over 1,250 | |

Beside the arithmetic, a job took 3 core-ms on the coordinator, 12 on a gateway, 17 on the stores and 11 on the metadata nodes. Its mean waits were 3.3 s for dispatch, 1.2 s in a worker's
queue and 60 ms for keys and inputs, at 0.72 MB of keys per job. So keys are not the bottleneck. The workers' profile is flat: NTTs 24%, sums of products 12%.

**The workspace is.** A check takes about 0.95 GB per second of its stages, and each score has two, for its unmerged and its merged plan. About 2.2 GB per worker can hold them and the trees' constants.
In 7 minutes each worker built 93 to 265 checks, and found no memory for 19 to 56 more. A task then runs twice, or also builds a check, or encodes a grid's constants again.

### Why a boosting job takes 0.67 core-s

One worker thread in the simulated runtime ran whole tasks, with IFMA on a busy machine. These are processor times in ms: medians and ranges of 11 interleaved runs.

| Task | XGBoost | LightGBM |
|---|---|---|
| One record, under its check | 48 (38 to 54) | 67 (58 to 73) |
| The same with seeded keys | 51 (41 to 67) | 76 (67 to 85) |
| Three records, under the check | 135 (112 to 144) | 202 (163 to 235) |
| One record, two runs | 101 (85 to 116) | 150 (128 to 198) |
| Two runs, seeded keys, and the constants encoded again | 253 (207 to 320) | 296 (261 to 384) |
| Constants and check, MB | 114 and 20 | 118 and 29 |

| Cause | XGBoost, cumulative core-s | LightGBM | Basis |
|---|---|---|---|
| One checked record | 0.048 | 0.067 | Above |
| Four records per job | 0.18 | 0.27 | Records that share a task save at most 6% |
| Second runs, with their checksums | 0.30 | 0.40 | The measured shares of the check, 0.39 and 0.60. Checksums are 14% of two runs, and 2 to 4% of the workers' profiles |
| Seeded keys | At most 0.33 | At most 0.46 | The expander is 0.5 to 1.2% of those profiles, and 4% of a seeded run |
| Encoding constants again | About 0.37 | About 0.50 | The FFT's main function is a sixth of an encoding, and up to 0.9% of the profiles. So encoding is about 4% of the workers' time, or 0.04 core-s per job |
| Not attributed | 0.67 | 0.68 | Builds of 0.1 to 0.2 s each, page faults, and slower cores. The report's time includes the preemption of a compute thread. Memory bandwidth was not measured |

**The first guess, that encoding dominates, was wrong.** An encoding costs three runs, not ten, and is rare. After the records, the largest cause is the second run, although a grid's check is small.
The [victim cache's reserve](victim-cache.md#a-reserve-for-small-checks) removes part of it.

Smaller constants were therefore not built. The calculated options: dividing by the special primes before the plaintext products saves 41% of the constants, but is about 8% slower. Three digits in XGBoost's second matrix save
15%, with 17% larger keys for it. Two sums of a matrix in the real and imaginary parts would halve its products and save 2 of its 7 giant steps. A run is 22% plaintext products, 18% key products and about a third NTTs, so none nears a factor of 3.

### Changes

| Change | Gain |
|---|---|
| [Series in lanes](series-in-lanes.md) | The scores' limit fell from 680 to 173 core-s a minute |
| The rule for bulk tasks, with shorter grid parts | Simulated p99 from 49 s to 1.5 to 1.8 s, and 2.7 s for the worst tenant. The first figure assumed cores 1.5 times as slow, and neither had checks that can be evicted |
| [Shorter trees in columns](tree-ensembles.md#later-changes-each-by-itself) | LightGBM's large job: 15.0 to 6.9 estimated core-s |

With eviction, `bench simulate --scenario national --compute-factor 1 --repeat 3` gives a p99 of 3.1 to 4.2 s, and 6.9 to 12.4 s for the worst tenant. `ceiling` has 2.6 to 3.5 s and `least-loaded-holder` 34 to 42 s.
**The simulator is too optimistic here:** its boosting job takes 0.38 core-s, and the measured one 0.67.

### Tried and not kept

| Option | Outcome |
|---|---|
| Evict checks before constants | Simulated p99 of 10 s or more: the trees lost their checks too |
| Evict by the time that an entry has lately saved per byte | Simulated p99 of 2.6 to 3.8 s, within the seeds' spread. In one seed, boosting cost 8 to 24% less, and the scores 9 to 15% more |
| The real ring for grids, with two records per ciphertext | 16 XGBoost records fell from 694 to 413 ms, but one rose from 43 to 55 ms, and the constants doubled. Simulated p99 of 2.5 to 5.6 s |
| The real ring for columns | A chunk of 150 MB exceeds a message |

### What was left

- A grid held one record. It is [now paired](tree-ensembles.md), but its jobs still do not merge.
- Waiting and preempted tasks held their scratch space, and the scores' checks did not fit. See [workspace-policy](workspace-policy.md).
- The rate that meets the limits was not searched. `national-faults` ran only with 2 tenants, on a busy machine: all 948 results were right, and the p99 was 8.7 s. Ten times the scenario was not run.

## On separate machines again

**The question.** Do the cheaper plans and the workers' new memory rules meet the limits at full size, where the keys of 16 tenants cross real links? The 44 GB of replicas and four workers' memory do not fit beside other work on one machine.

Each column is one run of the whole scenario. The key budget follows the plans' keys, and so fell to 1.24 GB per worker with the Chebyshev digits.

| 5,000 jobs a minute offered | 524c7440: paired grids, shared scratch space | 42a10590: also digits and packed checks | efa6075d: also two network tasks per worker |
|---|---|---|---|
| p50 | 0.9 s | 0.12 s | 0.12 s |
| p99, and the worst tenant's | 139 s | 2.2 s, 6.3 s | 2.8 s, 4.9 s |
| Share of the linear check | 0.68 | 0.96 | 0.96 |
| ReLU jobs, limit 120 s | Up to 266 s | 178 to 255 s | 189 to 219 s |
| Their wait for dispatch | 96 s | 106 s | 105 s |
| Large boosting jobs' wait for dispatch | 51 and 107 s | 50 s | 50 to 57 s |

The first run's p99 was two starvations: in the client's windows, and [behind a network's memory](workspace-policy.md#bulk-tasks). In the second, all 5,000 jobs a minute completed. **Both limits are still missed.**

- **The networks' arithmetic stands in the way.** A chunk took 40 s alone on a worker, and 88 s beside the job's other chunk. So fitting both gained no throughput on those machines, and four chunks a minute need nearly three workers.
  The small jobs keep the three others 65 to 75% busy. On a busy Xeon with IFMA, a job took 47 s and 115 core-s on 4 threads, of which the kernel had 10%; the rest of the profile was flat. A linear check for bootstraps would nearly halve that, and so
  would one chunk for 1,024 records instead of 1,008. The simulator charges 85 core-s, and predicts 55 s.
- The slowest small jobs are boosting jobs of several parts.

### Counting short tasks together made it worse

616b1415 admitted a short task beside bulk tasks only if all of the worker's short tasks fitted together. It was meant to shorten the boosting jobs' queue, and had only a unit test. A whole run with it had a p99 of 31 s, and ReLU jobs of up to 454 s.
But other guests had meanwhile begun to take up to half of one worker's machine, so only the coordinators' program alternated in six further runs of 25 + 90 s.

| p99 and the worst tenant's, s | First pair | Second | Third |
|---|---|---|---|
| Each short task by itself | 37, 81 | 4.4, 12 | 19, 45 |
| All together | Unfinished | 25, 83 | 51, 82 |

It lost every pair, and was removed. In the second pair, boosting jobs waited 2.8 to 5.4 s for dispatch instead of 0.05, and longer on the workers too: the bulk workers' threads were presumably what the small jobs had been missing.
The table also shows how little slack the scenario has: with one slow machine, the better rule's p99 is 2 to 15 times that of the runs above.
