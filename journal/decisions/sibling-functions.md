# Sibling functions in one ciphertext

## The problem

Merging needs a queue. A lone ASCVD score evaluated four logarithms and four functions 1 − b^exp(z), each as its own series in its own ciphertext, although a record has 16 slots. Those series took about 280 of its 427 ms.
A version that was vectorized by hand needed 24 relinearizations instead of 64, and had gained 2.1.

Times are the compiler's estimates for a lone job on all servers, in ms, at N = 32768.

| Version | ASCVD | With merging | Framingham | With merging |
|---|---|---|---|---|
| Separate functions | 420, 15 limbs | 449 | 215, 12 limbs | 223 |
| By hand | 231, 16 limbs | 263, 17 limbs | 110, in columns at N = 16384 | No room |
| Gather the arguments, apply the function, select each result | No better than separate | | 182, 16 limbs | 186 |
| **Also vectorize the polynomials around the functions** | 210, 15 limbs | 216 | 117, 13 limbs | 119 |

## Options

**Per-element coefficients in one series** would join any functions. But a series' leaves would need plaintext products instead of integer multipliers, which the lowering lacks. Not built.

**Equal functions.** The pass joins chains of smooth functions whose steps are equal, and which have equally many functions before them, so that none depends on another. Two identities make more of them equal:
c exp(x) = ±exp(x + log |c|), and log(x) = log(x / m) + log(m), which also narrows the shared domain.

The first version only gathered and selected. Each of those takes a level, and the four levels cost what the shared series saved. So the pass now expands the scalar nodes between the functions into polynomials of degree 3 or less:

- A group's arguments are evaluated together by Horner's rule, with vectors of coefficients. That needs no gather, and ASCVD's four scores share their products.
- An output that is linear in a group's results becomes one dot product, so a nested choice takes one level instead of three.

The new constants are rounded. Each carries its exact residual, from two-sum and a fused multiply-add, into the analysis of the functions, so the bound is still against the circuit as written. Intervals would not do:
they leave a tiny coefficient wherever terms cancel, and each such monomial costs a product.

The rewritten circuit is one more candidate, so no circuit gets slower or is refused. It is not cut into columns: Framingham would then take the smaller ring, gain 6% more alone, and no longer merge.

## Costs and limits

One plan of these two circuits takes about 1 s to compile instead of 0.4, and key selection about as long as before. Their resident keys grow from 526 to 816 MB and from 254 to 308 MB, for the rotations that broadcast elements.

Kinks, tables and functions of two operands are not joined, so MELD, CKD-EPI and NEWS2 are unchanged. Fixed parameter sets do not use the pass.
