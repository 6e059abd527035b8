# Three old leads did not repeat (K33, K34, K36)

**Found by** a review of the journal. Each was run again on a shared machine at a load of 110 to 190. No code changed.

| ID | Lead | Run | Result |
|---|---|---|---|
| K33 | A gateway that was saturated with refusals once finished 6 jobs instead of 100 | `test_gateway_that_is_saturated_with_refusals_still_accepts_jobs`, 8 times, 4 at once | 582 to 1,015 jobs |
| K34 | A short-lived client aborted in gRPC's `ref_counted.h` | 600 each of `circuit list`, `cluster status` and `run`, 8 at once | All exited with 0 |
| K36 | A slow client declares healthy gateways failed, and reconnects in a storm | 40 clients in one process and 4 gateways. For 20 s the process was stopped for 2 s of every 3, or for 95% of each second | No call failed. The host opened 36 and 30 connections, and 30 without stops |

K34 was rare when it was seen, so this does not exclude it. [OpenSSL's cleanup at exit](library-shares-process-state.md), its suspected cause, now runs only if a program calls it.
The run of K36 stops the whole process, and does not cover one whose callbacks alone are slow.
