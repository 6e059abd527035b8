# The slots of merged tasks

## The problem

At [saturation](saturation.md), a deep network's task held 2.8 jobs and a risk score's 13 of 16. The guess was that known answers were the cause: a job of 64 records takes 66 of 128 indices, so two of them never share a ciphertext.

**That guess explains the smaller part.** A log of every task in the simulator, for `secure` in a slight overload, gave these shares of used record indices or positions:

| | All tasks | The hottest tenant | The four coldest |
|---|---|---|---|
| Deep networks | 0.75 | 0.93 | 0.45 to 0.63 |
| Risk scores | 0.61 | 0.98 | 0.21 to 0.51 |

Cold tenants' batches left after 0.3 s, although they were meant to yield for 2.5 s. A light flow's task is promoted after 0.3 s behind a backlog of short parts, and a promoted batch does not yield. The hottest tenant's
risk scores are such a backlog. So the yielding ended exactly when the pool was saturated, and the smaller batches then lengthened the backlog.

## Options

The highest simulated rate of `secure` with `--compute-factor 3`, after 150 s of warm-up, to within 1.5%. One seed; each row includes those above it.

| Change | Jobs a minute | Core-ms of arithmetic per job | Deep jobs per task | Risk scores per task |
|---|---|---|---|---|
| Before | 37,700 | 23.0 | 2.82 | 9.4 |
| A yielding batch is not promoted | 41,200 | 21.5 | 3.09 | 12.1 |
| **The oldest job, and then the widest** | 41,200 | 21.3 | 3.14 | 12.0 |
| **Risk scores may yield for the whole 2.5 s** | 41,800 | 20.7 | 3.22 | 14.2 |
| A limit of 4 or 6 s instead of 2.5 | 42,500 | 20.9 | 3.22 | 15.1 |

- Never promoting a yielding batch failed the test that one tenant's backlog delays no other: a light tenant waited 1.4 s instead of under 0.5, to give the backlog 7% of the pool. So **yielding batches are still promoted while that would take at most a tenth of the cores.** At 42,000 a minute
  this gave the same jobs per task as never promoting, for two seeds.
- The limit was 25 times a lone job's time, about 1 s for a risk score. It is now 25 times the merged task's, which keeps it short for scale models.
- The longer limits were rejected. They gain under 2%, and light tenants pay for them in every overload.
