# What the fixes of 0.5.1 cost the main job

The fixes may cost `secure` and `tiny` at most 5%. Those on the job's path are the scheduler's, the bounded handshakes, the merge token, the checksums of job records, tombstones and write buffers, and a second
hash of each stored input.

## 833b85ec against 0.5.0

Three alternating runs on one otherwise idle machine of 32 vCPUs, which also held the driver. Each cell has the median and the range. No job failed, and no result was wrong.

```sh
keylease bench run --scenario tiny --rate 400000 --warmup 4 --duration 10 --drain-timeout 2 --seed 7
keylease bench run --scenario secure --rate 28000 --warmup 12 --duration 20 --seed 7
```

| | 0.5.0 | 833b85ec |
|---|---|---|
| `tiny`, core-ms per job on all servers | 1.24 (1.21 to 1.29) | 1.21 (1.19 to 1.23) |
| `tiny`, p99 in ms | 79 (76 to 86) | 79 (78 to 84) |
| `secure`, completed a minute | 21,200 (21,000 to 21,600) | 23,100 (22,500 to 23,200) |
| `secure`, core-ms per job on all servers | 46.4 (44.6 to 52.5) | 44.4 (42.2 to 51.4) |
| `secure`, gateway core-ms per job | 5.27 (5.16 to 5.37) | 5.69 (5.25 to 5.70) |
| `secure`, p99 in s | 19.1 (15.5 to 20.0) | 14.9 (14.5 to 14.9) |

No cost shows in the totals. The gateway's 8% is probably the second hash, but the ranges overlap. 28,000 a minute overloaded this machine with both builds, so the `secure` rows compare saturated pools, and are not
the highest rate within the latency limit. The changes were measured together, not one by one.
