# Measuring the policies with automatic key storage

[results-0.3.0/one-machine.md](results-0.3.0/one-machine.md) has the figures. This file has how the series ran, and what went wrong in it.

## Which baseline counts

Automatic key storage is not placement, and a baseline can use it. We first meant to compare default settings,
where `starved` gives 2.2 to 2.9 times and would meet its goal. A review pointed out that this ratio includes a
factor of 2 in memory. So the verdicts are against baselines with `auto` keys. That lowers the `scarce` ratio from
3.5 to 1.6, because whole keysets then fit the pool. We kept the storage as the default all the same: it raised
`schedule` in `starved` from 2.0-2.5 to 2.7-4.5 times `first-end-to-end`.

The scenarios' budgets stayed the same in bytes, except that `oversized` was halved so that a job still exceeds it.
`scarce-seeded` and `starved-seeded` restore the scenarios' stated ratios of keys to memory.

## Commits and disturbances

The searches began while other changes were still being made. `9450ee9` and later commits have fair shares in
the gateways.

| Scenario | Seed 401 | 402 | 403 |
|---|---|---|---|
| `oversized` | 7e21688 | 7e21688 | 9450ee9 |
| `starved` | 9450ee9 | 9d318aa | b8708c0 |
| `scarce` | 6f5372c | b8708c0 | b8708c0 |
| `starved-seeded` | b8708c0 | b8708c0 | b8708c0 |

- `schedule` reached 11,700 in `oversized` on seed 403, against 21,800 and 26,400. Its short probe passed at 24,000,
  and full-length probes then failed down to 12,300, while a sanitizer build and other benchmarks used the machine.
  That run is also the only one of the three with fair shares, so a regression for a lone tenant is not excluded.
  It is in the table.
- On seed 401, `starved` first ran `bounded-hash-slices` with `seeded` keys: 17,277, a ratio of 1.38. Its run with
  `auto` keys came an hour after that of `schedule`, on b8708c0. Both are in the table.
- On seed 403, the search for `bounded-hash-slices` in `starved-seeded` ended at 9,977, a ratio of 1.62. We had started
  1,000 workers on the machine before it ended, which favours `schedule`, so it is not in the table.
- In `scarce` the steps ran in another order than the suite's: the baselines first. Starting rates also differed.
- In `scarce-seeded` on seed 502, `bounded-hash` missed the limit at 16,800 by 0.02 s and ended at 14,512. Had it
  passed, the ratio would be 4.5 instead of 5.2.

## A paused store

In `failure` on seed 402, p99 after the store's pause was 5.04 s. The other five runs of `schedule` had 0.10 to 0.45 s,
and release 0.2.0 had at most 0.22 s in five runs. A store call times out after 5 s, so we guess that some request
waited for the paused store. Reading the quorum client's hedging showed no such path, and the run left no logs.

We then paused the busiest store six times in one run with that seed and rate, on another machine. Release 0.2.0 had
0.11 to 0.17 s and b8708c0 had 0.10 to 0.16 s.
Two repetitions of `failure` itself, with the same seed and rate, had 0.10 and 0.11 s. The cause stays unknown, and
a regression is not excluded.
