# One run for the columns of trees

Figures are measured (M), the compiler's estimates (E) or calculated (C).

## The problem

A batch of 8,192 records of default boosting computed for 16 to 19 s in [national](national.md), where its plan estimates 6 to 7. It ran twice, because one [linear check](linear-check.md) for the whole task would take over 6 GB.

| XGBoost's columns | Count | Share (C) |
|---|---|---|
| Comparisons from two halves of a rank: a product, a relinearization and a division on 5 limbs | 3,061 | About half |
| Subtrees of height 3, with one cubic relinearization | 692 | |
| Steps of the halves, and conjugations of the folded inputs | 385, 243 | |
| Indicators of the upper paths | 585 | |

## Options

| Option | Outcome |
|---|---|
| Two comparisons in a slot's real and imaginary parts, for the splits above leaves | 15% (C), and more values in memory |
| One relinearization for two sibling comparisons | 1 per pair instead of 1.2, since trees already share their comparisons (C) |
| The client sends frequent comparisons whole | A conjugation costs most of what that saves, and each takes 205 kB (C) |
| A smaller cache of comparisons, so that the task fits beside a network | 1.27 GB instead of 1.87 for 20% more arithmetic (E). The levels of the comparisons, and so the keys, could change |
| **The [checks of segments](segment-checks.md), as for bootstraps** | Chosen. Ten checks cover XGBoost's 5,458 key switches with their divisions, and fingerprints cover 95% of its sums and products |

The schedule and the run needed no change. A task now takes them if a chunk has an estimated second, and the plan at most 100,000 values. Products of three polynomials by two still run twice.

## The gain

8,000 records of default histogram boosting through `keylease run --check`, on two clusters that took turns on four cores of a busy Zen 5. They differed only in this rule.

| Four pairs (M) | Two runs | One run |
|---|---|---|
| Worker core-s | 16.7, 11.2, 13.6, 10.8 | 10.6, 8.6, 7.4, 7.4 |
| Wall time, s | 18.2, 12.6, 14.8, 11.9 | 12.9, 10.1, 8.4, 8.8 |
| The worker's peak memory, GB | 1.61 | 1.62 |

That is 0.55 to 0.77 of the worker's time. The schedule estimates 0.56. No idle machine was measured.

Of 204 flips of a bit in a live block of smaller columns, 151 failed the task, and the others left the result's bytes unchanged.

## Costs, and what failed

- **The third batch on a worker still ran twice**, to record a check for the whole task that could not fit. A task whose segments cost at most 0.6 of two runs now records none.
- **The schedule takes the worker's event loop 3 µs per instruction:** 70 ms for default XGBoost, and 0.4 s for default CatBoost on a busy machine (M). A worker is suspected after 1.2 s. A task that waits beside a longer one was scheduled again after
  every short task, and now only if its keys fit.
- A task reserves 2 kB per value for fingerprints, or 60 to 210 MB for those models. Without that memory it runs twice.
- **A default forest still runs twice.** Its plan has several times the limit of values. It would need a schedule that is computed off the event loop, and fingerprints that are freed at a value's last use.
