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
| **Bootstrap only the step** | 24 levels, and no arcsine. The deviation is 29.5 bits if the first bootstrap reads z itself, 30.9 after a stage of degree 3, and 32.3 after one of degree 15 | Chosen |
| Pairs of records, as in the prototype | Half of the plaintexts. A chunk would have two ciphertexts of different records, which no client can pack | Rejected |
| **Pairs of units** | A record has 32 positions, and a layer of 64 takes two ciphertexts. No format changes, and a layer of 32 takes one | Chosen |
| Replicate a narrow layer over the period | Fewer diagonals. Rows would read different copies, with different noise, so the affine forms would lose their cancellation | Rejected |

Keeping z costs the step nothing. If z is on level n, the step has n − 4 levels before its first bootstrap and 16 − n after its last, so k
bootstraps give 12 k levels at any n. The price is that each layer's matrix runs two levels higher than the next one's. That ends at six layers,
where the first product needs level 13 and three levels above it. It also means that corruption of z stays huge, and that corruption of a step changes the result
for any record, so the known answers of private weights need not be steep.

## The step

Stages are fitted from the last one backward, each to the narrowest gap at which its least value suits the next. None maps a large argument below 0.1.
The last is 6 bits flatter than the ReLU is precise. A level gives 0.87 bits in stages of degree 15, and 24 levels give 22.4 to 23.6. The product lies below the ReLU,
so a constant shift gains one of those bits.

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

The gains are affine forms of the gradient, with one unknown per ReLU. [bootstrap-insertion](bootstrap-insertion.md) has what they gain over intervals: 1.6 bits for four layers. The variance uses the same forms with
the certified slopes. The weights' rounding counts at its worst case.

## Levels

A shortest path over the layers selects each one's levels and bootstraps, for the least estimated time plus a price on the estimated error. The price rises until the verifier accepts. Equal shares
of the error were the first version. They gave the four-layer network 8 bootstraps instead of 7, because its first layer missed its share by a bit.

## Results

`convert_sklearn(samples=)` of a scaler and a network with default training and seed 0. The gain is the sum over all units of their range times their gain. Compilation took 0.7 to 4.3 s on a loaded machine,
and 6 s for the first row, for which the pools without bootstraps are searched first.

| Data | Hidden layers | `max_error` | Bootstraps | Bits per ReLU | Bound before added noise |
|---|---|---|---|---|---|
| Breast cancer | 64, 32 | 0.01 | 2 | 16.4 to 17.5 | 0.0070 |
| | 3 × 100 | 0.01 | 5 | 18.9 to 20.9 | 0.0053 |
| | 4 × 64 | 0.01 | 7 | 20.0 to 21.1 | 0.0089 |
| | 5 × 64 | 0.01 | 10 | 21.4 to 24.7 | 0.0060 |
| | 5 × 100, a gain of 1.1e5 | 0.01 | 10 | 22.4 to 25.7 | 0.0084 |
| flchain | 64, 32, 16 | 0.01 | 5 | 20.0 to 21.3 | 0.0089 |
| | 5 × 64, a gain of 2.6e6 | Refused; 0.1 fits | | | |
| Wine, 3 classes | 128, 64, 32, 16 | 0.01 | 7 | 17.4 to 20.0 | 0.0071 |
| Digits, 10 classes | 256, 128, 64 | 0.01 | 5 | 20.0 to 22.3 | 0.0085 |
| Diabetes, regression | 5 × 64 | 0.5 | 9 | 16.5 to 18.8 | 0.40 |
