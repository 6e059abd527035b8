# Evicted constants and checks stay in the unused key budget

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
and the scheduler's view of them are unchanged, and with a full key budget the cache is empty. A tenant's deletion drops its entries in both places. As for borrowing, an explicit workspace budget turns it off.
Its bytes appear in no metric.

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
