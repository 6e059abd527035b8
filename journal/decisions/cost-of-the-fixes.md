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

## After the checksums of a coordinator's records

0.5.0 and 416c3e9c alternated three times on 32 otherwise idle vCPUs, with seed 7 and from empty caches. Every job was verified. `tiny` ran at 600,000 a minute for 4 + 10 s, and `secure` at 24,000 for 12 + 12 s. These are medians and ranges.

| | 0.5.0 | 416c3e9c |
|---|---|---|
| `tiny`, core-ms on all servers | 1.11 (1.09 to 1.17) | 1.15 (1.14 to 1.18) |
| Of those, the stores and the coordinator | 0.26 (0.25 to 0.28), 0.100 (0.097 to 0.107) | 0.29 (0.29 to 0.30), 0.104 (0.103 to 0.108) |
| `tiny`, p50 and p99 in ms | 60 (59 to 64), 103 (102 to 117) | 67 (67 to 68), 126 (122 to 134) |
| `secure`, core-ms on all servers | 47.4 (42.7 to 49.0) | 46.9 (45.3 to 47.6) |
| `secure`, p99 in s | 8.2 (5.3 to 13.6) | 2.1 (1.6 to 2.2) |

All fixes together cost `tiny` 4% of its CPU time, within the aim of 5%, and 7 ms of its median latency. The stores have most of that. No run separates the single fixes.
`secure` shows no cost. `long-tail` gave no figure, because its limit of 50 s was too short for both builds.
