# Evaluator kernels

Unless a figure says otherwise it is from a 32-vCPU Zen 5 guest that other work kept at a load of
10 to 140. Medians there vary by a factor of two, so short kernels are quoted by their best time over
at least three alternating runs.

## One NTT for three instruction sets

Three hand-written NTTs would have tripled the code and the places for an overflow. The NTT and the
inner products are templates over an arithmetic type. The obstacle was the stages inside a vector,
which usually need a different shuffle each. Interleaving two vectors rotates the bits of each
residue's index, so the same shuffle serves every stage at any lane count, and the twiddle factors are
plain broadcasts of 2, 4 or 8 table entries. With AVX-512, 2,048 residues take two passes.

Instantiations must not be shared between files with different `-m` flags, or the linker may give a
processor without AVX-512 the wrong copy. The arithmetic types therefore have internal linkage.

## No reduction in the forward NTT

IFMA ignores the top 12 bits of its operands, so nothing needs masking if every consumer is IFMA too.
A 45-bit prime leaves seven spare bits. Starting each residue near 2^51 and letting it drift by 2q per
stage makes a butterfly three multiplications and two additions. The same offset lets a centered digit
of any other prime enter the transform unreduced.

| Best time, µs | Harvey's butterfly | No reduction |
|---|---|---|
| NTT, N = 2048 | 1.34 | 0.93 |
| NTT, N = 32768 | 36.6 | 28.7 |
| Key switch, N = 2048, 7 limbs, key cached | 139 | 117 |

The best time seen at N = 2048 was 0.83 µs, or 0.2 ns for each of its 4,224 IFMA instructions, which is
about two per cycle. Further work on this kernel cannot gain much.

## AVX2

The AVX2 kernels were written as a fallback, in doubles with one modular reduction per product. That
was a wrong guess about their importance. Workers on a second machine spent five times the estimated
time per job, and page faults or repeated encoding were suspected. The profile showed neither: that
machine has no AVX-512, and the key product alone was the largest item.

| Change | Before | After |
|---|---|---|
| Exact sums in two doubles (4 operations per product instead of 7), unreduced digits, unpacking without a shift: key switch, 7 limbs | 451 µs | 419 µs |
| 16 vectors per pass instead of 8: NTT, N = 2048 | 4.22 µs | 3.63 µs |
| The same: key switch, 7 limbs | 419 µs | 334 µs |

Sixteen vectors spill registers, and are faster all the same: a butterfly is a dependent chain of about
17 cycles, and four independent ones do not fill it. These are Zen 5 times with AVX2 forced; the second
machine was not measured again.

GCC's `-fschedule-insns -fsched-pressure` made the NTT slower: 3.42 to 3.62 µs with AVX2 and 1.12 to
1.16 µs with AVX-512.

## Not built

Primes of 51 to 60 bits use scalar code. An AVX-512DQ arithmetic type would fit the templates, but
only tenants with their own SEAL parameters have such primes, usually two.

## Implementation details

With
`avx512-ifma` and VAES, seed expansion and segment digests use ipsec-mb; otherwise they use Libgcrypt
and OpenSSL.
