# ReLU networks

## Problem

With [inserted bootstraps](bootstrap-insertion.md), a network of three ReLU layers was still refused, even with `alpha=1`. The verifier passed
an error through each sign polynomial by its largest slope, which multiplied it by 2^8 to 2^11 per layer. A default network of four layers also
needs about 21 bits of each unit's range, of which the identity bootstrap's 23.6 leave too little.

## Options

| Option | Figures | Outcome |
|---|---|---|
| Nested regions and an absorbed sine in the general passes | The depth allocation, the lowering, the noise allocation and the verifier would each need the positions and affine gains. Pairs would need a second copy of the graph | Rejected |
| **A planner of its own**, as for trees | It reuses the bootstrap's polynomial programs, their certificates and their emission | Chosen |
| Bootstrap z, and undo its sine by an arcsine of degree 23, as in the prototype | 22 levels for the step between two bootstraps. z takes a bootstrap's whole error: 25.0 bits, and a deviation of 27.4 bits with the sparse secret's share, where five layers need about 29 (calculated) | Rejected |
| **Bootstrap only the step** | 24 levels, and no arcsine. With the same sine, the deviation is 29.5 bits if the first bootstrap reads z itself, 30.9 after a stage of degree 3, and 32.3 after one of degree 15 | Chosen |
| Pairs of records, as in the prototype | Half of the plaintexts. A chunk would have two ciphertexts of different records, which no client can pack | Rejected |
| **Pairs of units** | A record has 32 positions, and a layer of 64 takes two ciphertexts. No format changes, and a layer of 32 takes one | Chosen |
| Replicate a narrow layer over the period | Fewer diagonals. Rows would read different copies, with different noise, so the affine forms would lose their cancellation | Rejected |

Keeping z costs the step nothing. If z is on level n, the step has n − 4 levels before its first bootstrap and 16 − n after its last, so k
bootstraps give 12 k levels at any n. The price is that each layer's matrix runs two levels higher than the next one's. That ends at five layers, after which
[the units are bootstrapped](convolutions-and-normalization.md#depth): with six, the first product needs level 14, and its last stage three levels above that. We first documented six, before a test tried it. It also means that corruption of z stays huge, and that corruption of a step changes the result
for any record, so the known answers of private weights need not be steep.

## The step

Stages are fitted from the last one backward, each to the narrowest gap at which its least value suits the next. None maps a large argument below 0.1.
The last is 6 bits flatter than the ReLU is precise. A level gives 0.87 bits in stages of degree 15, and 24 levels give 22.4 to 23.6. The product lies below the ReLU,
so a constant shift gains one of those bits.

**The sine is a stage too.** A sign needs no monotone function, so the message ratio rose from 1/8 to up to 0.494, where the sine of the largest argument is back at 0.1. Its slope at zero is then 3.0
instead of 1.11. The message may wrap around the first prime, but a raised coefficient is at most 16.5 for any message, so the cosine's frequency only rises from 16.39 to 16.75. By itself:

| Levels | Precision before | After | Deviation before | After |
|---|---|---|---|---|
| 4, then 16 and 15, to 3 | 23.4 | 25.8 | 29.5 | 31.4 |
| 16, then 15 and 16, to 13 | 24.7 | 26.9 | 34.3 | 34.3 |

That is three levels per ReLU, and it admitted the two flchain networks with gains above 2e5.

The first version fitted each stage on [gap, 1], though its arguments end at 0.98. A last stage of degree 7 needs a gap of 0.978, so no five-layer network compiled.

## The certificate

A decrypted unit is the exact ReLU of its decrypted argument's real part, plus an error in a certified interval. So errors pass through the exact network,
whose secants have slopes in [0, 1], and nothing in the bound is first order. Each matrix adds its sum to its conjugate, so an argument's imaginary part is only one rescale's noise.

- **Nodes.** `BoundPolynomialError` bounds what a stage's nodes add, for a real argument. Bernstein's lemma extends that to the complex ones.
- **Cells.** [0, 1) has 7,400 cells, of relative width 2^-7 near zero. A stage's image of a cell comes from its whole Taylor series there. Chords between samples
  would err by 2^-24 (calculated), which is more than the last stage's ripple.
- **Backward.** For each stage and cell, the rest of the chain has a range, a slope and a variance: the join over the cells that the noisy image meets. A forward pass would
  widen every large argument to the whole ripple, and multiply the largest slopes again. The certified slope is at most 1.15 to 1.17; the prototype sampled 1.13.
- **Forward.** Imaginary parts have a bound per cell. One bound per stage was a wrong guess: it grew by 2^7.7 per stage, from the slope at the end of the domain, which only a
  flat maximum of the stage before reaches. Every design with four stages before its first bootstrap failed.

Sampling 80,000 arguments reaches at least 85% of the certified interval, and encrypted runs of one ReLU at least 80%.

The weights' rounding counts at its worst case.

## Gains

The *gain* is the sum over all units of a unit's range times the gradient by it. Affine forms of the gradient, with one unknown per ReLU, came first; [bootstrap-insertion](bootstrap-insertion.md) has their
1.6 bits over intervals. Three of six further flchain networks were still refused. Half of each gain was the first layer's, whose ranges are exact, so the gradient was the loose part.

| Option, in NumPy | flchain, 5 × 64 | flchain, 64, 32, 16 | Breast cancer, 5 × 64 | Kept |
|---|---|---|---|---|
| Affine forms | 2,530,000 | 16,500 | 51,900 | Yes |
| Also 1,024 splits of the input's box | 1,940,000 | 14,000 | 46,800 | No |
| Also each box's own stable units | The same | The same | The same | No |
| Ellipsoids for the ranges, as a ratio in the last layer | 1.00 | 1.00 | 0.71 | No |
| **Ellipsoids for the gradient** | 989,000 | 11,000 | 12,800 | Yes |
| Their first layer | 279,000 | 5,700 | 2,400 | |
| What a search over free slopes attains there | 179,000 | 4,100 | 1,700 | |

A box lets every element of the gradient be at its bound at once. An ellipsoid bounds their norm by spectral norms instead, and the sum over a layer by the Cauchy-Schwarz inequality. That is within 1.6 of
what any method with free slopes could prove for the first layer. A spectral norm is bounded by the Frobenius norm of the Gram matrix's 16th power, which needs no iteration to converge. The variance takes the same analysis with slopes in [−0.2, 1.2],
which each certificate must confirm.

## Levels

A shortest path over the layers selects each one's levels and bootstraps, for the least estimated time plus a price on the estimated error. The price rises until the verifier accepts. Equal shares
of the error were the first version. They gave the four-layer network 8 bootstraps instead of 7, because its first layer missed its share by a bit.

A few ReLUs with three levels in their last segment, or with three bootstraps, are steeper than the verifier admits. The search gave up a selection that had one, so a five-layer network was refused at 2e-4, with 0.005 as the suggestion. It now
selects again without that option.

## Results

`convert_sklearn(samples=)` of a scaler and a network with default training, one seed each. Compilation or refusal took 0.5 to 7 s on a loaded machine.

| Data | Hidden layers | `max_error` | Bootstraps | Bits per ReLU | Bound before added noise |
|---|---|---|---|---|---|
| Breast cancer | 64, 32 | 0.01 | 2 | 16.4 to 16.7 | 0.0082 |
| | 3 × 100 | 0.01 | 4 | 18.1 to 19.3 | 0.0081 |
| | 4 × 64 | 0.01 | 7 | 19.3 to 20.2 | 0.0074 |
| | 5 × 64 | 0.01 | 9 | 20.1 to 20.6 | 0.0098 |
| | 5 × 100 | 0.01 | 9 | 20.3 to 21.7 | 0.0083 |
| Wine, 3 classes | 128, 64, 32, 16 | 0.01 | 7 | 17.6 to 19.3 | 0.0046 |
| Digits, 10 classes | 256, 128, 64 | 0.01 | 5 | 20.3 to 22.2 | 0.0075 |
| Diabetes, regression | 5 × 64 | 0.5 | 8 | 15.3 to 17.9 | 0.35 |
| flchain | 64, 32, 16 | 0.01 | 5 | 19.3 to 21.2 | 0.0077 |
| | 3 × 100 | 0.01 | 6 | 23.7 to 24.8 | 0.0065 |
| | 128, 64, 32, 16 | 0.01 | 7 | 22.8 to 25.0 | 0.0075 |
| | 5 × 32 | 0.01 | 10 | 22.8 to 24.8 | 0.0062 |
| | 4 × 64, a gain of 2.2e5 | 0.01 | 8 | 25.8 to 26.9 | 0.0050 |
| | 64, 64, 32, 32, 16, a gain of 2.7e5 | 0.01 | 13 | 26.0 to 27.2 | 0.0037 |
| | 4 × 100, a gain of 5.8e5 | Refused; 0.05 fits | | | |
| | 5 × 64, a gain of 1.0e6 | Refused; 0.05 fits | | | |

flchain has 7,874 records, so training takes 20 times the steps, and its laboratory values have long tails, which widen the ranges. The limit is a gain of about 3e7 times `max_error`. It comes from the rescales' noise at scales
of 2^50, so it needs wider levels, not deeper polynomials.

## Time and keys

The target for four layers of 64 was 30 records per core-second and run, with 1.2 GB of seeded keys. The prototype had 21 and 1.7 GB, on a Xeon. **The first version missed both.** All rows but the last are from an EPYC with a load of
two to five times its cores, on which a bootstrap of two ciphertexts took 3.5 to 3.7 s.

| Plan | Where | Core-seconds | Records per core-second and run |
|---|---|---|---|
| Affine forms, sine of ratio 1/8 | One thread, one run of 2,016 records | 80 | 25 |
| The same, 1,008 records in chunks of 496 | A worker with 4 threads, two runs | 177 to 196 | 10 to 11 |
| Ellipsoids, wide sine, 1,008 records in one chunk | The same | 79, 85, 89 | 23 to 25 |
| The same, 1,024 records | The same | 161 | 13 |
| 1,008 records again, at a load below the core count, in 37 to 55 s | The same | 88, 89, 100 | 20 to 23 |

The second row was a mistake: the period was selected for exactly 1,024 records, at which 16 known answers make three small chunks as cheap as two large ones. It now suits the mean over a class. A batch of exactly 1,024 still takes two
chunks. The load varied too much to say what the third row's other changes gain in time.

The keys have 1.65 GB, of which the bootstrap's are 1.31. Its setting with 1.04 GB takes 18% longer ([bootstrap-evaluator](bootstrap-evaluator.md)), so no setting met both targets.

### Compact keys

Most ReLUs of this network ask their bootstraps for 12 to 14 levels, but the keys served 16. Keys for fewer levels have three digits instead of four. By the cost model, for the same network at 7 bootstraps:

| Change | Resident keys, GB | Estimated seconds |
|---|---|---|
| None | 3.2 | 14.6 |
| 15, 14 and 13 output primes | 3.0, 2.8, 2.6 | 14.4, 14.0, 13.9 |
| 16 primes, and 3 × 2 baby steps in the two large inverse factors | 2.7 | 15.1 |
| The same, and 2 × 2 in the third | 2.6 | 15.3 |
| 16 primes, and 3 × 2 in the forward factors | 3.1 | 14.7 |
| **13 primes, 2 × 2 in the third inverse factor, 3 × 2 in the forward ones, and one shape for the network's rotations** | 2.2 | 14.4 |

Other circuits need all 16 levels, and precise ReLUs would take a third bootstrap, so these are a second set. A network prefers it unless it is estimated to cost 10% more, or its tenant has the first set. Two mistakes gave a tenant both sets, 2.8 GB: a choice
per batch size, and a choice per circuit in the order of registration.

One worker with 4 threads and a key budget of 12 GB ran jobs of 1,008 records for two tenants alternately, on an EPYC with AVX-512 IFMA at 5 to 8 times its cores in load. Core-seconds for both runs:

| Keys | Seeded | First job | Later jobs | Records per core-second and run |
|---|---|---|---|---|
| Full | 1.65 GB | 46.3 | 43.7, 41.4, 38.3 | 46 to 53 |
| Compact | 1.16 GB | 44.1 | 37.7, 35.7, 33.8 | 53 to 60 |

**Both targets are met on this machine.** The times fell throughout, so the compact keys gain less than these rows suggest. Most of the gain over the first table is from the machine and the kernels. Seven earlier warm jobs with the compact keys, at loads of 48 to 165,
took 36 to 51 core-seconds, and at best 17 s: 40 records in the worst. One of 1,024 records took 72. No machine without IFMA was measured.

### 1,024 records

They still take two chunks, and twice the time. 1,024 records of 64 units are exactly the 65,536 slots of two ciphertexts, so no layout has room for a known answer. The alternatives:

| Option | Why not |
|---|---|
| Period 64, three chunks of one ciphertext; period 16, one chunk of four | An estimated 30 s against 29; about the same |
| Three ciphertexts with 22 positions | At most a fifth less, for capacities that are no power of two, in every client |
| A checksum in the output's free positions | A corrupt step passes the later stages as a clean but wrong sign, which no cheap function of the units shows |
| The client's own records as known answers | The client that decrypts may have neither them nor the weights |

Batches should be multiples of 1,008, which `circuit compile` reports.

### The second run

In 0.5.0 these plans ran twice; [segment-checks](segment-checks.md) has what followed. A [linear check](linear-check.md) stores weights for three polynomials per product, about 14 GB here. Separate identities that all bootstraps, and both ciphertexts of a layer, share would take about
0.9 GB for the bootstrap and 0.7 GB per layer, against a limit of a third of the workspace. Checking only the bootstraps and running the rest twice would cost about 1.4 runs instead of 2. All of that is calculated, and none of it is built. With 4 GB of workspace the limit is 1.3 GB, so only the bootstrap's check would fit, and it would compete with the 0.4 GB of its constants and the checks of all small jobs. A job of four parts on two workers gave the right result after one worker was killed.

## PyTorch

A network of two residual blocks of 32 units on flchain, from PyTorch's default exporter, compiles without bootstraps if it has batch normalization: in 35 limbs with ReLU, and in 22 with GELU. With layer
normalization it does not. A trial converter gave the variance the range [1e-5, 329], on which the inverse square root erred by 3.75 at degree 8,191. The first block's variance has a positive lower bound by convex duality, but the
second's affine form has 32 more unknowns, and probably contains zero. There the slope of the normalization is 316. It needed an iterated inverse square root as one region, and the fact that a normalized vector has a fixed norm: see [convolutions-and-normalization](convolutions-and-normalization.md). [network-bound](network-bound.md) lists every step of the bound.

## Rules in 0.5.0

| Activation | It is z times |
|---|---|
| `relu`, `minimum`, `maximum`, `abs` | A step, which is a composition of odd polynomials and sines |
| GELU, as `z * (1 + erf(z / sqrt(2)))` or by `tanh`; SiLU | One series |
| Normalization, as `z / sqrt((z * z).mean() + eps)` | Up to four series in the sum of the squares |

Only that factor is bootstrapped, so each layer starts lower than the one before it. About every five layers, the units themselves are. Affine forms bound the ranges for
every input, each activation is certified with its noise, and its error passes through an enclosure of the exact network's gradient.
[The journal](relu-networks.md) has the derivation. A network takes smaller bootstrap keys, for 13 primes, if those cost it no time and its tenant lacks the others.
