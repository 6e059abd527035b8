# Functions, thresholds and exact outputs

Release 0.3.0 had only sigmoid, tanh and exp. Users wrote their own polynomials for the rest, and the stated bound then
said nothing about their formula: a ReLU network stated 0.007 and was off by 0.47, and 808 of 1,570 NEWS2 scores changed.

## A rewrite, not more lowering

The lowering chooses approximations once per layout, with one tolerance for all functions and intervals that count
padding. The options were to extend it, or to rewrite the circuit before it.

`ExpandFunctions` is a rewrite into Chebyshev series with proved ranges and slopes. It passes approximation errors through
the **function's** slope, and the verifier passes noise through the **polynomial's**. In a sizing prototype, one slope for both
cost a ReLU network 97 bits (144 against 2.5). The rewrite runs after a split into columns too, where every element gets a function
of its own, so the compiler tries columns for such circuits at every batch size.

A lone sigmoid, tanh or exp of an affine value keeps its analytic bound in the lowering. The interval certificate needs 2^20 cells
for an error of 1e-12, and those plans are the benchmark's. The rewrite takes over where that refuses, and competes with it for nested functions.

## Methods

The alternatives in this table were calculated in that prototype, and not built.

| Function | Chosen | Instead of |
|---|---|---|
| ReLU within 1.4e-4 of its radius | Minimax: 10 levels, 55 products | Composed signs: 14 levels, 29 products |
| The same, at degree n | Remez: 0.14 / n, measured as 0.143 with its certificate | A truncated series: 0.32 / n |
| Threshold on 20, 250 or 1,000 values | Table: 5, 9 or 11 levels | Composed signs: 8, 12 or 14 |
| Threshold on 10,000 values | Composed signs: 17 levels | A table of degree 16,000 |
| 1/x over a ratio of 10,000 | One polynomial: 9 levels, 53 products | Goldschmidt: 9 levels and 16 products if rescaled at each step, else 16 levels |
| MELD's log of a maximum | One function: 7 levels | Two: 12 |
| Softmax of 3 classes | Softplus and sigmoid: 10 levels | Exponentials and an inverse: 16 |
| Error shares of a ReLU network | By gain: 29 levels | Equal: 31 |
| Its ranges | Intervals with affine forms: logit 42 | CROWN: 39, which saves at most a level. A search found 37 |

Goldschmidt would save products but no depth, and cannot be fused with a neighbouring function, so it was left out.

- **No linear algebra library.** The prototype's dense Remez step took 2.5 s at degree 2,047. The barycentric form is quadratic, and an
  even function has half of the degree. Starting from the extrema of a truncated series avoids a zero level for odd functions.
- **Tables** are the series of least slope through the points. The prototype used an SVD. Conjugate gradients need only the three-term
  recurrence, because the inverse of the untruncated kernel is nearly tridiagonal.
- **Sums are regrouped** by variable, so NEWS2 has one table per vital sign and branch instead of one per threshold. A function that already has a
  node is not joined again, since a tree uses each comparison several times.
- **Ties.** 3 × 0.1 exceeds 0.3 in doubles. Operands within 1e-12 count as equal, in the reference and in the compiler.
- **Gaps** come from a lattice, or else from a list of values. MELD has 10.7 million combinations, so the terms of a sum meet in the middle.

## Scales of deep polynomials

The first plans were right but far too deep. The chain fitter passes a level's spare bits to its operands, and a value takes the scale that its
first user requests. In a basis of hundreds of polynomials, any deviation doubles with each square, and the assignment answered with extra
rescales: 24 levels became 34 for one threshold.

| Estimated core-s for 10,000 records | Requested scales | Fixed, with spare bits passed through squares | Fixed at the minimum |
|---|---|---|---|
| NEWS2 | 0.95 | 0.61 | 0.54 |
| MELD, exact | 1.88, N = 65536 | 1.88 | 0.71, N = 32768 |
| ASCVD | 1.48, N = 65536 | 1.48 | 0.53, N = 32768 |
| A threshold on 100,000 values | Refused | Refused | 0.93 |

Each column is that choice alone. With fixed scales, a product takes an integer multiplier of at least 4, whose rounding corrects the deviation. The middle
choice was expected to win and did so only for FIB-4, by 7%, so it was deleted. The fitter tries fixed scales only if requested ones need an extra rescale.

A tree's last sum has a hundred products of fixed scales with unrelated weights. Sizing the divisor for their multipliers
took boosting from 38 to 2.6 core-s, because columns then compile, and the forest from 1.9 to 1.2.

Composed signs first failed for noise. Each stage mapped onto ±0.992, where the next one's slope is 11 times that at zero. They now map onto ±0.875. That alone did not suffice:
the threshold needed fixed scales too, and kinks needed the last stage's slope to be taken only on the values that reach it. That also took the threshold from 28 limbs to 26.

A function that hardly affects the outputs got so much noise that its argument could leave the domain: 38 of 2,400 random circuits were refused for it. Constants
instead of series of degree 0, and the margins as limits of the noise allocation, left 7 of those.

## Results

From `measure_compiler circuit --parameters auto --records 10000 --count 3`, on the circuits of examples/. The times are medians of the evaluator's CPU time
on a 32-vCPU guest at a load of 130, where arithmetic took about 1.7 times its estimate. The last column adds 12 ms per MB for the other servers, and is not a cluster measurement.

| Model | N | Compile s | Evaluator s | Input MB | Records per core-second |
|---|---|---|---|---|---|
| Framingham | 32768 | 0.2 | 0.33 | 6.8 | 24,000 |
| ASCVD | 32768 | 0.2 | 0.81 | 9.2 | 10,800 |
| CKD-EPI | 32768 | 1.2 | 1.20 | 3.5 | 8,000 |
| MELD, exact | 32768 | 0.2 | 1.09 | 4.7 | 8,700 |
| NEWS2, exact | 32768 | 0.3 | 0.98 | 5.0 | 9,600 |
| Forest, 20 trees of depth 3 | 16384 | 0.6 | 1.59 | 16.0 | 5,600 |
| Boosting, 30 trees | 32768 | 1.0 | 4.89 | 28.9 | 1,900 |

These were written after the design, from memory, and only compiled or run once. The figures are estimates for 10,000 records.

| Formula | `max_error` | N | Core-s |
|---|---|---|---|
| BMI; QTc; Cockcroft-Gault | 0.01; 0.1; 0.1 | 16384 | 0.03; 0.03; 0.09 |
| CHA2DS2-VASc | Exact | 16384 | 0.11 |
| Sigmoid on ±1,000 | 0.001 | 32768 | 0.38 |
| FIB-4 | 0.01 | 65536 | 0.80 |
| BMI ≥ 30, from weight and height | Exact | 65536 | 0.81 |
| MELD-Na | 0.01 | 65536 | 2.1 |
| SOFA without vasopressors | Exact | 65536 | 4.3 |
| ReLU network (24, 12) on 30 features, `alpha=1` | 0.01 | 65536 | 39 |

## What would need bootstrapping

| Model | Evidence |
|---|---|
| Three hidden ReLU layers at 0.01 | Refused; the compiler names 0.1 |
| Two layers with scikit-learn's default `alpha` | Refused. The search for a `max_error` ran out of work; the prototype calculated 0.1 |
| A kink within a millionth of its range | ReLU on ±1,000 at 0.001 is refused; the compiler names 0.005 |
| Two layers at 0.001; two ReLU layers in a convolutional network at 0.01 | Calculated: 36 levels; 1,680 bits |
| Softmax of 10 classes before a further node | Calculated: 46 levels. As an output, the client computes it |
| Computing on a rounded MELD, or clipping it before an exact `round` | Calculated: 39 levels, because one input is 8e-8 from a half-integer |

## Checks

`measure_compiler random --functions` draws every new operation. It first compares the rewrite with the original in cleartext, where no allowance for noise can hide a
wrong certificate, and then runs it under encryption.
Seeds 1,000 to 3,399 and 20,000 to 21,999 ran on small rings, and 10,000 to 10,319 under `auto`. Of those 4,720 circuits, 3,211 compiled, and none exceeded a bound.
The generator drew 18 invalid ones before it was fixed. Most refusals were of a rounding or comparison without a gap, or of a complex argument.

It found that a multiple of the resolution can lie just outside the declared range. Reading the code found that a complex softmax would have reached the client
with its imaginary columns; its test was written with the fix.

## Plans that their own keys did not serve

Of 31,360 random circuits, 13 violated the check. None had a wrong answer or exceeded a bound. Each compiled without `available_keys`, and then
returned `MISSING_KEY` with exactly the keys of that plan, which `keys extend` could not have fixed.

| Seeds | Cause | Fix |
|---|---|---|
| 11 on fixed sets, such as 1,021,259 | Only the rewrite fitted with hybrid keys, and it needed no key. An empty keyset counts as chain keys, with which the direct lowering fitted but lacked a key. Unless functions were nested, only a refusal led to the rewrite | A missing key leads to the rewrite too |
| 1,005,234 and 1,005,378 under `auto` | The plan was the rewrite in columns. With the keys, the direct lowering in columns lacked a key in every ring, and exhausted its 2.5e9 work units first | After `MISSING_KEY`, the compiler repeats the search without keys, and takes that plan if the keys cover it |

A larger budget would only have moved the second failure to larger circuits. The repeated search does not depend on the order of the alternatives, and costs
one more compilation only when a key is missing. All 13 seeds failed before the change and now run within their bounds; the check is unchanged.

## The steps of the rewrite

`src/compiler/functions` first rewrites a circuit's functions into Chebyshev series. A sigmoid, tanh or exp of an affine
value needs no rewrite, up to degree 511.

| Step | Method |
|---|---|
| Fusion | One function per subexpression of one variable. Functions of one argument share their basis |
| Ranges | Intervals and affine forms per element, and the lattice of its values |
| Gaps | From the lattice, or by enumerating up to 2^40 combinations of values |
| Depth | Greedy, by error removed per cost, until the outputs are within 80% of `max_error` |
| Approximation | Minimax; a table on up to 2,500 values; composed signs for finer thresholds and kinks. Interval arithmetic certifies each |

## The random check on the final compiler

At ad435cc, on new seeds, 26,799 circuits ran under encryption, 4,497 were refused, and none exceeded its bound.

| Parameters | Drawn | `auto` | `medium` | `small` | `full` |
|---|---|---|---|---|---|
| Circuits | 17,094 | 6,174 | 1,409 | 1,382 | 740 |

Of these, 18,660 used AVX-512, 5,274 AVX2 and 2,865 the portable kernels. One more group of 64 seeds exhausted its machine's 16 GB, and verified 61 circuits on a larger one, with a peak of 19 GB.
That is seed 2000298, whose memory ran out in the check's own execution of the plan, which has no budget, and not in the compiler.

## Rules in 0.5.0

A value that misses a multiple by a rounding error of doubles, such as `0.1 + 0.2`, counts as that multiple. It may
differ by 1e-13 of the range's magnitude, if it also compares as equal. Convert float32 decimals to doubles and round them.

A comparison needs a gap between the possible values of its operands, which the compiler derives from the inputs'
`resolution`. Operands within a relative 1e-12 count as equal. A circuit is refused if other values can be less than
1e-12 apart, or closer than 1e-12 of its largest equal operands. For `round`, the compiler proves in the same way that
the value is never halfway between two multiples, so the result is exact.

If a `minimum` or `maximum` with a constant directly precedes `round`, and the circuit would otherwise be refused, the
client applies it after decryption. The result is the same, but the holder of the secret can learn the unclamped value,
as it can the logits of a final `softmax`.

A subexpression of one variable, such as `log(maximum(x, 1))`, counts as one function. The compiler assumes that all
elements can reach their extremes together, so narrow ranges give cheaper plans. A `max_error` below about a millionth
of the values' magnitude takes more limbs.

A sigmoid at `max_error` 0.001 takes 5 limbs on ±7, 7 on ±28 and 13 on ±1,000. Any function of a value with M possible values takes log2(1.6 M).
A circuit may have 8,388,608 weights once they are padded to whole diagonals, and 16,777,216 concatenated elements, counted as inputs times length.
