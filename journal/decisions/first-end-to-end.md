# The first end-to-end version

The tag `first-end-to-end` is commit `2d033f6e867653f7e5f702f36c151f660e52132a`. `make test` passes there
with 547 tests. The components were built side by side, so that commit already has the cost-based
scheduler, the vector kernels and the stores' own transport. It is a stronger baseline than a minimal
first version would be.

## What broke when the parts first met

- Workers never attached: their event loop was constructed but not started.
- Every result of one run failed the client's verification. The driver was two commits newer than the
  servers, and one of them had changed how plans encode constants, before any format was released. No
  value was returned, which is what P1 asks, and it is why a change of meaning needs a new plan version.
- A client aborted in gRPC about once in 45 shutdowns on a loaded machine. We guessed at the certificate
  watcher, because the first abort came at its 5 s interval. The core dump showed otherwise: the last
  channel was destroyed inside a callback and freed the queue that the thread was running on.
- A store aborted on a full disk in two of five runs of the suite, in RocksDB's text log.
- One store test was wrong: its set-up read the object, and read repair gave it to the replica that the
  test needed to lack it. The assertions are unchanged.

## `scarce` at the tag

On a 32-core machine without AVX-512, with 16 pinned workers, in three runs that alternated with the
later version. Each rate ran for 8 s, which has no hot-set shift. Every result was verified.

| Run | Highest rate within 0.6 s, jobs a minute |
|---|---|
| One run | 50,000 |
| Two runs | 58,000, the highest rate tried |

Key traffic at those rates was 21 to 48 kB per job. [policy-results-0.2.0](policy-results-0.2.0.md) compares later versions with it.

## Against 0.5.0

2d033f6 and c3f64f87 ran `scarce` alternately, three times each, on 32 EPYC vCPUs without IFMA. One cluster ran rising rates for 3 + 8 s each, in steps of 21%. No result was wrong.

| | Highest passing rate | p99 there, s | Worker core-ms | Other servers' core-ms |
|---|---|---|---|---|
| 2d033f6, one unprotected run per task | 58,000; 58,000; 70,000, the highest tried | 0.43; 0.42; 0.42 | 15.5; 15.4; 13.7 | 8.0; 8.6; 7.6 |
| c3f64f87 | 120,000; 120,000; 145,000 | 0.22; 0.22; 0.26 | 7.1; 7.3; 6.4 | 2.3; 2.4; 2.2 |

At 210,000 offered, c3f64f87 completed 151,000 to 156,000, with only 1.35 jobs per task.
