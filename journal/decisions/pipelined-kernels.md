# Software-pipelined kernels

## Problem

At saturation a `secure` job took 27 worker core-ms with AVX2, and six times the rate of b65e0cf8 needs 20. [The last profile](lazy-kernels.md#what-stands-in-the-way) blamed the key products on memory, and found no NTT pass
faster than twice its floor. This is 10 s of four workers on a Zen 3 guest at 36,000 jobs a minute, late in the warm-up, with 0.87 of the arithmetic under a check.

| Part | Share | Operations per 4 residues | Bytes from memory |
|---|---|---|---|
| NTTs | 28% | 85 at N = 32768, of which 60 are butterflies | 64, and the twiddle factors |
| Weighted key products | 18% | 53, 66 and 86 for one, two and three digits | 82, 132 and 182 |
| Other key products | 6% | 45 and 64 for one and two | 50 and 100, and the outputs |
| Element-wise passes and tensors | 7% | 9 to 110 | |
| Basis conversions | 4% | 6, and 4 per row | |
| The linear check | 4% | | |
| Sums of products | 3% | 14 per term, and 22 | 32 per term |
| Cyclic products | 3% | 2,950 for 16 terms | 2,560 |
| The operating system | 6% | New pages 1.6%, waking threads 2% | |
| TLS and SHA-256 | 4% | | |
| Copies, and `malloc` | 3%, 2% | | |

## What limits the kernels

**Not memory, for the most part.** A key product with cold keys took 5 to 12% longer than with cached ones. Beside 15 others that did the same, one digit took 1.2 times and three took 1.6 times the cached time.
In that cluster, each prime of each key switch drew one of six prefetch policies at random, about 80,000 times in all:

| What is prefetched for the next product, over the existing policy | Hoisted rotations | Single switches at N = 32768 | At 16384 |
|---|---|---|---|
| Only the first 2 kB of the diagonal | 1.01 | 1.00 | 1.00 |
| Nothing | 1.00 | 0.99 | 0.97 |
| Whole keys | 1.17 | 1.04 | 1.05 |
| The first 256 bytes of each page | 1.04 | 1.01 | 1.01 |
| Those, and the first 2 kB | 1.04 | 1.01 | 1.02 |

So fewer key bytes, non-temporal loads and one pass over a key for two tasks were not built.

**The rate of floating-point operations.** A butterfly is a chain of 17 cycles, and the waiting operations of three stages fill the processor's scheduler. The earlier search had only reordered the operations within an iteration.
These are [nanoseconds per butterfly](../prototypes/pipelined-kernels/time_pipelines.cc) in the L1 cache, as medians of 1,001 interleaved rounds:

| Loop | Zen 3, idle | Zen 3, 16 copies | Zen 5, busy |
|---|---|---|---|
| Eight independent operations | 0.68 | 0.86 | 0.61 |
| Three stages per pass, as before | 1.26 | 1.40 | 1.02 |
| Two stages | 1.21 | 1.50 | 0.94 |
| Two, the second one iteration later | 1.19 | 1.48 | 0.94 |
| Two, the second two iterations later | 0.96 | 1.29 | 0.87 |
| **Two, in four phases** | 0.95 | 1.20 | 0.86 |
| The same butterflies in lock step | 0.93 | 1.20 | 0.93 |
| Six operations, two iterations apart | 0.93 | 1.17 | 0.85 |
| Five operations, two iterations apart | 0.86 | 1.05 | 0.77 |

The last two multiply by w/q as a pair of doubles, keep the fraction, and let a bias of 2^52 round x ± fraction × q. With 50-bit primes the bias leaves room for two stages between reductions, which costs what it saves.
Five operations need primes of 45 bits or fewer, and would save under 1% of a job. Neither was built.

## Changes

Cached microseconds at N = 32768 and 50 bits on the busy Zen 5, as medians of 101 to 301 interleaved rounds.

| Change | AVX2 | IFMA |
|---|---|---|
| Forward NTT: pipelined passes of two stages, and a reduction in six stages instead of three | 96 to 80 | Unchanged |
| Inverse NTT: the same, with one reduction per four vectors and pass instead of one per vector | 93 to 82 | Unchanged |
| Key products in three phases: two and three weighted digits | 94 to 87, 119 to 112, cold | 44 to 42, 59 to 58 |
| One digit is weighted before its products, instead of both sums afterward | 71 to 58, cold | 32 to 30 |
| A relinearization skips the permutation: one digit | 48 to 43 | 18 to 17 |
| Seven digits, unweighted and weighted | 229 to 229, 233 to 250 | 81 to 78, 95 to 91 |

The inverse pass needs its operands below 4q, and the sum of two products exceeds q slightly. Rounding one quotient per pass to an even integer doubles that operand's range, and the bound 8/7 q then holds by induction.

In whole tasks, by their profiles:

| Change | Gain |
|---|---|
| Each pass prefetches the next one's twiddle factors, and all passes advance the prefetch queue | A risk score's NTTs took 1.01 of the old time without this, and 0.90 with it |
| A cyclic product of n terms is two of n/2, with AVX2 | 0.79 of its time, or 2% of a risk score |
| A sum of plain factors has its own loop | 0.9 to 1.0 of its time |
| A seeded input is unpacked once, and never packed | 0.87 of the unpacking |
| A key switch keeps its lists off the heap, and computes its indices faster | 1% of a matrix product |

## Results

Time over that of 9d579c04 for whole tasks in a simulated worker, under a check. Each figure is the median ratio of 21 to 801 alternating tasks on the Zen 5, at a load of about 60.

| Task | AVX2 | IFMA | Portable |
|---|---|---|---|
| 3 deep networks of 32 records | 0.94 | 0.97 | |
| 14 risk scores of 256 records | 0.95 | 1.00 | 0.94 |
| A matrix product of 100 records | 0.95 | 0.97 | 0.98 |

On the Zen 3, 16 such pairs ran at once: eight with deep networks, five with risk scores and three with matrix products. These are the median pairs of three runs, and the range of all pairs.
By the circuits' shares, a job gains about 5%.

| Task | Runs | All pairs |
|---|---|---|
| Deep networks | 0.94, 0.96, 0.90 | 0.82 to 1.04 |
| Risk scores | 0.98, 0.94, 0.94 | 0.90 to 1.00 |
| Matrix product | 0.97, 0.98, 0.97 | 0.96 to 1.00 |

Pipelining gains less beside a sibling thread that does the same arithmetic. On an idle core of the Zen 3, the forward NTT took 93 µs instead of 114 and the inverse 94 instead of 108. With half of the core's arithmetic
available, they took 174 instead of 182 and 181 instead of 198. Key products of three or more digits gained nothing there, and some took up to 1.15 times as long in single runs.

**A cluster did not confirm the gain.** `secure` with four tenants at 42,000 jobs a minute, for 16 + 12 s from empty caches, ran alternately on 32 AMD EPYC vCPUs without IFMA. A job took 30.4, 33.1 and 28.5 worker core-ms before, and
32.8, 30.8 and 28.2 after. The host withheld 4 to 31% of the CPU time, 0.91 to 0.96 of the arithmetic ran under a check, and a task had 10 to 14 risk scores, so these runs cannot show 5%. No result was wrong.

`inject_faults` with AVX2 flipped 1,340 bits in merged risk scores, merged deep networks and matrix products. It detected 505, and no result was wrong or unreadable.
The tests fail without the inverse pass's reduction. None reaches an operand above 4q, so the even quotient rests on the bound alone.

With AddressSanitizer, the AVX2 kernels now compile in 47 s instead of 21.

## What failed

- **The first pipeline was slower than the old NTT**, at 109 µs against 95. It computed four addresses and nodes per step, so 32 operations took 105 instructions, and a busy sibling thread halves the dispatch rate. Four steps now share them.
- Three phases left the leaves at twice the time per operation of a pass. Five fixed most of that. Clang also merged their shuffles into horizontal additions, which an empty `asm` now prevents.
- The first gain was measured with cached twiddle factors, and vanished in a task at N = 16384.
- Removing a quarter of the key product's instructions, all of them scalar, gained nothing. Neither did a table of lane permutations, or two half loads instead of `vpermd`.
- Clang's scheduler in source order, and a factor prefetched 2 kB ahead instead of 512 bytes, were within the noise.

## What stands in the way

Every large kernel now runs 2.3 to 2.7 floating-point operations per cycle on the Zen 5, where the best bare loop runs 2.7. Only fewer operations help, and no candidate is large. These are estimates by count, as shares of a job:

| Candidate | Gain | Cost |
|---|---|---|
| Expansions held as doubles. Unpacking is 10 of a digit's 19 operations | 3% | They take 1.28 times the memory, and differ by instruction set |
| Resident keys with 52 bits per residue, which unpack in three operations | 2% | A second format, in the loader, the peers' service and the check's builder |
| A key for each step of a matrix product | 2%, not the 5% of the earlier estimate: its NTTs are 36% of it, and half would remain | 15 times the keys |
| Merged matrix products, whose ciphertexts are less than half full | Up to 6% | Record ranges in the coefficient layout |
| A checksum instead of a second SHA-256 of a stored input | 1% | The store's client must compute it before it verifies the digest |
| `vroundpd` for every quotient. Measured on the Zen 3: NTTs take 0.92 to 0.98 | 1% | Two operations on Intel's cores, where it was not measured |
| Two vectors per step for two to four digits. Measured on the Zen 3: 0.82 to 0.96 for a relinearization of two, and otherwise the same | Under 0.5% | Twice the code of those loops |
| An arena of `malloc` per thread | 1 to 2% | Memory that no budget counts |
