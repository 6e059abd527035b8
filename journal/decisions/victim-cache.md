# Evicted constants and checks stay in the unused key budget

They now also [compete with idle keys](shared-memory-budget.md).

## Problem

With merged jobs, one overloaded worker of 4 cores ran only 18 to 72% of its arithmetic under a [linear check](linear-check.md), in four runs of `secure` with three tenants on a busy machine. The rest ran
twice. Its workspace had reached 2.7 GB, about all that tasks may use, and two builds had failed for lack of memory. Of its 12 GB for keys, those tenants need about 1.

| Merged plan | Constants, MB | Check, MB | One task, MB | Run, ms | Recording and build, ms |
|---|---|---|---|---|---|
| Risk score, 4 jobs | 3 | 26 | 51 | 60 | 200 |
| 8 | 6 | 33 | 86 | 80 | 200 |
| 16 | 12 | 47 | 164 | 90 | 270 |
| 32 | 24 | 75 | 320 | 190 | 770 |
| Deep network, 8 jobs | 110 | 102 | 162 | 420 | 880 |

A tenant has three classes of risk scores, so it takes about 1 GB. Queued tasks reserve their memory in the same budget, so the caches shrink exactly when the worker is saturated.

## Options

| Option | Result |
|---|---|
| A larger default workspace | Takes memory from tenants whose keys fill the budget, and changes every deployment's total |
| Checks as demoted entries of the key cache | A leased check would delay a key's lease, and its eviction would count as pressure against expansions |
| Build a merged plan's check at its first use | Not tried. It shortens the warm-up, but does not stop the evictions |
| **No plan for 32 risk scores** | Chosen: 300 MB less per tenant, and half the largest task, for 5% of such a job |
| **A victim cache in the uncharged key budget** | Chosen |

An evicted constant set or check moves to the victim cache, and back into the workspace with its next lease. So no entry is ever leased there. The key cache shrinks it, oldest first, before it allocates. Keys, expansions
and the scheduler's view of them are unchanged, and with a full key budget the cache is empty. A tenant's deletion drops its entries in both places. At first an explicit workspace budget turned it off;
[it no longer does](workspace-policy.md).

## Results

`bench run --scenario secure --rate 54000 --warmup 20 --duration 12 --drain-timeout 12 --seed 7` ran three times each, alternately, on 32 AMD EPYC vCPUs that ran nothing else. Both changes were measured together, as
fcbed7ee against 97f81ea2. The host delayed the vCPUs in the first two pairs.

| | Before | After |
|---|---|---|
| `linear_check_fraction` | 0.30, 0.40, 0.45 | 0.88, 0.85, 0.83 |
| Worker core-ms per job | 71.7, 47.8, 42.5 | 48.9, 44.8, 36.0 |
| Jobs verified before the run was ended | 11,076, 12,123, 16,522 | 14,021, 13,832, 18,993 |

Each pair improved, but the ranges of the last two rows overlap. The rate overloaded both builds by far, and no result was wrong. Even so, a task had only 4 to 7 risk scores of a possible 16, and 1.8 deep networks of
a possible 8 or fewer, so the size of the batches is the next thing to examine.

## A reserve for small checks

In [`national`](national.md), the key budget is full and the workspace is explicit, so the cache was empty. Only 40% of logistic jobs ran once, although their checks are below 1 MB. A temporary log of each task's
decision showed why. On one overloaded worker, tasks had leased over 2.0 of its 2.2 GB at half of all grants, and such a peak evicts every entry, whatever the order. Four logistic checks were evicted 26 times in 90 s.

Two XGBoost checks of 20 MB were evicted 9 times. Each time about ten tasks ran twice: those until the next build was due, and those that got their memory during it. That is about 1.2 core-s, while
encoding the 114 MB of constants again takes 0.15.

| Option | Result |
|---|---|
| Another order of eviction | [Two were simulated](national.md#tried-and-not-kept). No order helps when nothing is left unleased |
| Pin small checks in the workspace | A task that needs all of it would wait for ever, unless pins can be revoked |
| Admit fewer tasks | The scheduler already limits them, except those that preempt others. Not built |
| **Small checks may occupy half of the budget for idle blocks** | Chosen. No lease or budget changes, and the pool retains fewer idle blocks only while such checks are there |

A check is small if four fit in the reserve: 62 of 250 MB for a workspace of 4 GB. That includes the grids' checks, and excludes the scores' of 95 to 165 MB. The reserve is used only once the free key budget is full, and also under
an explicit workspace budget.

The runs used `national` without bulk jobs, one worker of 4 threads, 1.6 GB for keys and 30 + 90 s. Each pair ran **at the same time on a busy machine**, which overloaded the worker, so only processor times and shares mean anything.
Both builds had the temporary log. No result was wrong.

| Tenants, workspace, jobs a minute, seed | Share of grid chunks under a check | Of logistic jobs | Builds begun for grids | Worker core-ms per job |
|---|---|---|---|---|
| 4, 3 GB, 500, 1 | 0.54 to 0.86 | 0.54 to 0.95 | 18 to 7 | 203 to 163 |
| 4, 3 GB, 500, 2 | 0.46 to 0.88 | 0.38 to 0.96 | 17 to 4 | 185 to 143 |
| 4, 3 GB, 500, 3 | 0.51 to 0.62 | 0.57 to 0.97 | 15 to 9 | 159 to 155 |
| 6, 4 GB, 600, 4 | 0.39 to 0.64 | 0.50 to 0.92 | 21 to 10 | 193 to 167 |

In the last pair no grid's check was evicted any more, but LightGBM's first builds found no memory: 87 times for the recording, and 5 times afterwards. The scores stayed below 0.04. The whole scenario was not run again, and
a gain of 2 to 22% does not bring it within its limits.
