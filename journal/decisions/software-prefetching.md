# What limits a key switch, measured by removing its memory traffic

[key-switch-memory.md](key-switch-memory.md) attributed the rotation's time to the traffic of
coefficients, twiddle factors and accumulators, and a dozen blocking variants then gained nothing. This
time each stream was removed before anything was redesigned.

All figures are from KVM guests on shared Zen 5 hosts, without hardware counters. Variants were separate
processes that took turns on one core, and a ratio is the median of the paired ratios of 7 to 31 rounds.
The same build varied by a factor of two between rounds, so differences under 5% mean little. The
reference ran first after each move to another core, which probably favors the others by 2 to 3%.

## Removing the streams

A stream was redirected to memory that is already cached, which gives wrong results and equal
arithmetic. A rotation at `full` on 16 limbs, 2 vCPUs:

| Stream removed | Best, ms | Ratio |
|---|---|---|
| None | 28.4 | 1 |
| Coefficients | 22.7 | 0.82 |
| Key | 22.4 | 0.90 |
| Twiddle factors | 24.4 | 0.94 |
| Accumulators | 24.6 | 0.97 |
| All four | 19.1 | 0.70 |

So no blocking could gain more than 30%, and the earlier diagnosis was mostly wrong. Two other things
explain the rest.

- **The core is shared.** One cached NTT at `full` took 37 µs in some minutes and 77 µs in others, in
  one process on an idle guest. A floor from a quiet minute does not apply to a busy one.
- **The small streams were not prefetched.** With the four large streams removed, 62% of the key
  product's samples were on four loads: the added polynomial, and the digit that needs no NTT. They are
  read once per limb, in permuted order, at the full latency of memory. The inverse NTT's leaves and
  the division, which read cold limbs, had 15% of all samples.

## What the memory system gives one core

| Probe, 2 vCPUs | Result |
|---|---|
| Dependent random loads over 256 MB | 229 ns |
| The same over 4 MB, which the L3 cache should hold | 182 ns |
| Repeated sequential reads of 2 to 8 MB | 50 to 80 GB/s |
| Sequential read of 256 MB | 19 to 20 GB/s |

Other guests turn the L3 cache over within milliseconds. It keeps data that is reused within a few
hundred microseconds, and nothing else.

A second probe prefetched 186 KB during arithmetic, and then read it as 16 streams:

| Prefetching, 2 vCPUs | Prefetch, µs | Read, µs |
|---|---|---|
| None | | 24.8 |
| As fast as the arithmetic issues it | 5.8 | 14.4 |
| Each burst waits for the one 3 KB earlier | 11.7 | 4.2 |
| The same 2 KB earlier, into the L2 cache only | 14.1 | 9.4 |
| Ordinary loads in order | 12.7 | 4.4 |

**The processor discards software prefetches when about 32 are outstanding.** More prefetching is
therefore not harmless: it displaces the prefetches that are needed next.

## Attempts

Time over that of release 0.1.0, with one-prime digits, on 2 vCPUs. Each row was a run of its own or
shared one with its neighbors.

| Variant | Rotation, `full` | Deep network, `model-2048` |
|---|---|---|
| Each phase prefetches all that the next one reads; no prefetch within the key streams | 0.90–0.97 | 1.16–1.21 |
| The same, throttled by a dependent load 2, 3 or 5 KB behind | 0.95, 0.87, 0.80 | 1.26, 1.18, 1.07 |
| Throttled, and with the prefetch within the key streams | 0.78 | 1.13 |
| Ordinary loads instead of prefetches | 1.39–1.40 | 1.85–1.87 |
| **Not throttled, and with the prefetch within the key streams** | 0.82 | 0.98 |

The throttle won the probe and lost in the product: an NTT iteration fills the reorder buffer, so a
waiting load stalls the arithmetic that it was meant to overlap. A first guess, that
the hosts disable the hardware prefetcher, fell to a sequential pointer chase at 4.4 ns per line.

Each of these is relative to the code just before it, on 8 vCPUs unless noted:

| Change | Result | Kept |
|---|---|---|
| Groups of 8 digits instead of 4; 2 digits | Rotation 0.96; 1.07 | 8 |
| The next group's coefficients prefetched during this one's tiles | Rotation 0.90 with the throttle and groups of 4 (2 vCPUs); 1.06 in the final code | No |
| Twiddle factors prefetched two leaves ahead | Rotation 0.91 on 2 vCPUs and 1.01 on 8; circuits at N = 2048 1.01 to 1.05 | Above N = 2048 |
| The next key requested once per term, and the current one 256 bytes ahead instead of 512 | 64 × 64 matrix 0.96, deep network 0.98 | Yes |
| Operands of a long sum of products 128 bytes ahead instead of 512 | Matrix 0.93, deep network 0.94 | Yes |
| Key products over 4 or 2 digits at a time, for fewer streams | Matrix 1.10, 1.18 | No |
| Each key read once in order, just before its product | Matrix 1.31 | No |
| First pass 64 or 128 bytes ahead instead of 256, or without its output | Rotation 0.97 to 0.99 | No |
| The permuted digit prefetched (2 vCPUs) | Rotation 0.94, matrix 1.02, circuits 1.00 | No |

The prefetches make a cached NTT at `full` 4 to 7% slower, and a cached inverse NTT 7 to 8%.
