# How far the plans of `secure` are from the least arithmetic

Figures are measured (M), the compiler's estimates (E) or calculated (C).

## The problem

`secure` and `full-size` should carry 1.3 times the rate of 0.5.0, and their workers are busy. This entry counts each plan's operations and asks which could go. **The plans gave 1% of a deep network and no more.** The reasons follow.

## Where a worker's time goes

One worker under `secure` with two tenants in overload, at 2504a95f, with IFMA on a busy machine. Shares of 8,480 samples with call stacks (M).

| Part | % | Of which |
|---|---|---|
| Stages of merged deep networks and risk scores | 44 | Key products 14, divisions 9, the switches' other NTTs and conversions 14 |
| Matrix products | 14 | Key switches 8.3, products with plaintexts 4.4 |
| Splits | 9.5 | Paddings 2.9, divisions 2.0, serialization 2.0 |
| Parsing and masking the members | 8.6 | Digests 2.4 |
| Other tasks' stages, inputs and results | 8.3 | |
| The event loop, digests of fetched inputs and the kernel | 15 | |

## The deep network

| Layer | Data + special limbs | Digits | Rotation keys | Limb products with keys | NTTs | ms (E) |
|---|---|---|---|---|---|---|
| 1 | 12 + 6 | 2 | 12 | 864 | 168 | 33 |
| 2 | 10 + 5 | 2 | 12 | 720 | 128 | 26 |
| 3 | 8 + 8 | 1 | 12 | 384 | 100 | 21 |
| 4 | 6 + 6 | 1 | 12 | 288 | 72 | 15 |
| 5 | 4 + 4 | 1 | 8 + 1 | 144 | 64 | 10 |

A layer has 12 unrelated offsets, one decomposition, one cubic with two, and two divisions. None of these is redundant.

| Option | Outcome |
|---|---|
| **The main diagonal, which has one value, as a short period** | Built. 220 MB of constants instead of 238, and 0.986 of the time (M, median of 31 interleaved ratios, quartiles 0.97 and 1.00). The keys are the same |
| Giant steps in the upper layers | The best common difference covers four offsets. They save 1.2% of the worker, and the step's NTTs cost 1.7% (C) |
| Records as the outer dimension, whose constants are periodic | [An earlier entry](rotation-schedules.md#rejected-on-paper) expected twice the keys, but all wrapped diagonals share one giant step. It would leave 2 MB of constants, for 15% more arithmetic and masks of N coefficients per job (C). Clients of 0.5.0 cannot pack it |
| A cube as 3 u² y - 2 u³, for a coarser copy u of y, whose first-order error cancels | A product spends the larger of two scales, so it saves 8 of a layer's 100 bits, and takes another division (C) |
| The next weights on one factor of the cube, beside its square | 73 bits per layer, but both factors need all rotations |
| One limb less per rotation | [Needs 6 to 13 bits](slot-utilization.md#the-deep-networks-limbs). Six would come from a larger padding, which clients of 0.5.0 refuse, and the rest from adding errors in quadrature, which the bound's model excludes |
| Dividing only c1 between a cubic and the next rotations | Saves 1.6% of the worker, but needs one basis for both, and so a further limb in every key product (C) |
| Two jobs of 64 records in one ciphertext | 13% of the deep networks (C). They would lose their known answer, which is a protection |

## The risk score

Sixteen jobs take 15 key switches on 6 + 4 limbs, 256 products and 10 relinearizations: 36.5 ms (E). Packing k sums into one ciphertext takes k - 1 switches by any method, since each halving must cancel the other half. Five limbs would need 250 bits instead of 300.
Thirty-two jobs share the sigmoid further, but double the products per job, which leaves 4% (C).

## The matrix product

It takes about one key switch per row at N = 4096, whatever the stride.

| Option | Outcome, calculated unless marked |
|---|---|
| Hoisted steps before the weights, for a third of the switches | Their noise is multiplied by the weights, and is 40 times what `safe_output_count` allows |
| Eight keys instead of one, so that most steps need no division | [Tried](../prototypes/direct-matrix-steps.patch) on 60 and 256 records: 0.84 and 0.91 of the time with AVX2, but 1.03 and 1.00 with IFMA (M, medians of 61 and 101 interleaved ratios). That is at most 2% of the worker, and it gives up the fused loop of one key. Rejected |
| Several rows per product for fewer than 30 records | n records then take n switches, which is 3% of the worker. The result's columns would not be consecutive, which no client reads |
| Merging | Omitted coefficients of c0 decrypt to noise that covers the other jobs. Whole inputs have up to four times the bytes, and workers and clients of 0.5.0 have no split for coefficients |

## Framingham

After the [ordered grid](ordered-grid.md), it is the slowest small job of `national`: 74 ms on 11 limbs at N = 32768 (E). The digits' matrix and product take about 30, four linear maps of their result 24, and the series 20.
The ring of half the size would more than halve that, but has 430 bits where the chain needs 506 and a special prime. Its four maps each decompose the same value, which one instruction could share for 6%, and two divisions before
rotations could skip c0 for 3% (C). Neither is built.

## What stands in the way

For `secure`, each option above 4% needs a format that 0.5.0 cannot read, or a weaker bound or check. The rest of the worker's time is spread over kernels, copies and digests, none of which has over 14%.
