# Keysets of 9 GB on machines of 16 GB

**The question.** Do three tenants with keysets of 9 GB run on two workers whose machines have only 16 GB, without a crash or a failed job? One shared machine has neither the disk for three replicas of those keys nor a real limit on memory.

**Method.** c4a182cd on two workers of 4 AMD EPYC cores and 16 GiB, without swap, with budgets of 12 GB for keys and 3 GB of workspace. Three more machines held the other roles.
Each tenant ran `keys generate --parameters full --steps 1..60`: 61 keys, which are 8.7 GB as 64-bit words, 6.2 GB in a worker's packed form and 3.1 GB to upload.
Its circuits multiply a vector of 16,384 by its own rotations, add the products and apply four cubics, so no schedule can avoid a key. Four circuits read 15 steps each, and a fifth, half of the jobs, reads all 60: 4.2 GB of slices.
Each caller repeated `keylease run --check` on one record. Each row is one run.

| Tenants × callers | Seconds | Jobs | Failed or wrong | Median and slowest, 15 steps | 60 steps | Peak keys of the two workers | Their peak resident memory | Keys fetched |
|---|---|---|---|---|---|---|---|---|
| 3 × 4, from empty caches | 150 | 238 | 0 | 2.2, 8.4 s | 12, 31 s | 8.3, 5.1 GB | 10.4, 6.9 GB | 7.2 GB |
| 7 × 2, whose slices exceed the pool | 120 | 153 | 0 | 3.9, 21 s | 18, 40 s | 12.0, 10.6 GB | 14.2, 12.3 GB | 9.7 GB more |

Three tenants generated and uploaded their keysets at once in 28 s.

**What stands in the way.** No task ran once under a linear check, so all arithmetic ran twice; I did not look for the reason, and expect that these plans' checks exceed a third of the workspace.
With three tenants, one worker held two of them and ran 170 of the 231 tasks that had ended at the sample, because a second copy costs 2 GB of transfer.

## `severn` and `soak`

efa6075d ran both on one machine of 32 cores, beside builds and tests. `severn` verified all 2,711 jobs on its 200 workers, with a p99 of 0.11 s.

`soak` at 15,000 a minute verified 455,401 of 455,444 jobs through 15 rotations, and none was wrong. **43 failed:** 41 had missed the scenario's submission window of 120 s, and 2 found no active coordinator for 30 s. The load average reached 650
and p99 107 s, so I suspect starved processes, but did not repeat the run on an idle machine.
