# Convolutions, GELU and layer normalization

## Problem

Two ordinary PyTorch models were refused. An ECG network with two blocks of convolution, ReLU and max pooling has layers of 1,120 units, and the
[planner of ReLU networks](relu-networks.md) took 512, as dense matrices, in at most five layers. A tabular network with two residual blocks of layer normalization and GELU had a divisor whose
square may be anywhere from 1e-5 to 329. [network-bound](network-bound.md) has the argument for the bound.

## Width

All weights, affine forms and gradients became sparse vectors, and the limit 16,000 units. A dense form of that many would take 1 GB. Wide networks have only the box of the gradient, because an ellipsoid costs the cube of the width.

The converter takes a maximum before its ReLU. A window of two then has two kinks instead of three, and one of four has four instead of seven. Each value also has an interval, because that of a maximum is known
exactly, and its affine form is not.

**Layout.** A circuit has only matrices, and a plaintext of 10 primes has 2.6 MB, so the count of diagonals decides the time and the memory. Diagonals per result, summed over the blocks that it reads:

| Layer | Period | Dense (calculated) | Each row where it adds the fewest | Band, by the inputs that a row depends on |
|---|---|---|---|---|
| ECG, second convolution | 512 and 256 | 1,024; 768 | 659 | 87, at period 256 |
| 28 × 28, average pooling, second convolution | 1,024 | 3,072 | 2,584 | 701 |
| ECG with strides of 2, third convolution | 1,024 | 1,024 | 76 | More |
| 8 × 8, the maxima of the first pooling | 256 | 256 | 29 | More |

The greedy order was the first guess. It finds the interleaving of channels that is usually written by hand, but only while whole channels fit in the gaps, and 560 units in two blocks of 512 do not. Neither order wins everywhere, and a layer's
order decides the next one's, so the planner lays out the whole network both ways. Passing shapes from the converter was rejected: circuits written in NumPy would have none.

A narrow layer after a wide one takes as many diagonals as it has rows, and adds rotations: 6 diagonals instead of 768 for the ECG network's output. Its copies are never read, so the affine forms keep their cancellation. Below a
period of 128 nothing is searched, so dense networks keep their keys.

An input of more than 1,024 elements takes up to 12 ciphertexts, which is what fits one message.

## Depth

2-D max pooling is three layers, so two blocks and a dense layer are seven. Where a result is too low for the next layer, its units are now bootstrapped, and the shortest path over the levels selects where.

| Arcsine | Level after it | Layers until the next | Three ECG blocks with batch normalization, at 0.01 |
|---|---|---|---|
| Degree 7, ratio 2^-4.5, as for other circuits | 13 | 4 | Refused: the deviation alone took 0.0089 |
| **Degree 15, ratio 0.1** | 12 | 4 | Fits |

## GELU

A GELU is z times a smooth step, so it has the ReLU's instructions, with one series of degree 31 to 2,047 for the step. The series reads z, or the sine of its bootstrap, and then absorbs the arcsine. All units of a layer share it,
and so their range. After a normalization that is about ±5. In four dense layers on flchain it grows from ±85 to ±190, for which degree 1,023 was just too low.
A SiLU and the approximation by `tanh` are two more curves. The latter differs from the GELU by 5e-4, so neither can stand for the other.

## Layer normalization

In the tabular model, the first normalization's norm is at least 2^-7.2 of its greatest, by duality. The second has only its epsilon, 2^-12.9, so it may multiply an error by 316.

| Option | Figures | Outcome |
|---|---|---|
| One series for the inverse square root | An error of 3.75 at degree 8,191 | Rejected |
| Prove a larger least variance by splitting the inputs' box | About 4^9 boxes for 9 features (estimated), and no hope for 30 | Rejected |
| An iteration on the variance alone | The noise of a rescale is 2^-7 of the least variance (calculated), and nothing corrects it | Rejected |
| **Multiply the vector by a series in its own squared norm, up to four times** | A factor's noise changes only the norm, which the next gate corrects. 2^-23.7 for the first normalization and 2^-17.4 for the second, as Euclidean norms | Chosen |

A factor's noise differs between positions, and would turn the vector by up to 2^-5. So all but the last factor are summed over the positions and their conjugates. Epsilon is one more coordinate. A centered vector has a free
direction for it, so a width of 32 still takes 32 positions. The ranges after a normalization come from the unit ball, which gives ±4.7 for the GELU where intervals give about five times that.

The converters write both activations in existing operations, and the planner matches them. New operations would have needed cases in every general pass.

What went wrong on the way:

- The least next norm came from one enclosure of a polynomial whose maximum is 10^6 times its minimum, and was negative. It now comes from geometric cells.
- The sum of a factor was charged a relinearization's noise, which is small only at a product's scale. Certificates failed on some levels and not on others.
- An output that reads the input directly has a large bias if that input is far from zero, as a year is. It overflowed the last prime, so the verifier refused every design. That also held for residual ReLU networks. The output's scale now follows the bias.

## Results

PyTorch's default exporter, `convert_onnx(samples=)`, Adam without weight decay, one seed each, and `max_error` 0.01. The design was made for the first row of each half. The others were tried after it, and led to the band, the second arcsine and degree 2,047.

| Model | Records per chunk | Bootstraps | Seeded keys, GB | Largest error under encryption |
|---|---|---|---|---|
| ECG, 140 samples, two blocks with max pooling | 112 | 8 | 1.88 | 2.4e-05 |
| ECG, 187 samples, three blocks with batch normalization, and a dense layer | 112 | 25 | 1.98 | 4.4e-06 |
| ECG, 187 samples, three strided convolutions, global average | 112 | 6 | 1.88 | 0.0023 |
| 8 × 8, two blocks with max pooling | 112 | 12 | 1.75 | 0.00065 |
| 28 × 28, two blocks with max pooling, and a dense layer | 16 | 15 | 1.52 | 0.00038 |
| 28 × 28, two blocks with average pooling | 16 | 3 | 1.52 | 0.00056 |
| flchain, two residual blocks of 32 with layer normalization and GELU | 1008 | 5 | 1.74 | 0.0021 |
| The same, another seed | 1008 | 5 |  | Not run |
| flchain, 64 and 32, each with layer normalization and ReLU | 496 | 9 | 1.79 | 0.0021 |
| Breast cancer, 24 with layer normalization and GELU | 1008 | 2 | 1.70 | 0.003 |
| flchain, four GELU layers | 496 | 4 | 1.67 | 0.0013 |
| Breast cancer, two residual blocks of 64: a gain of 1.9e4 | Refused; 0.02 fits | | | |
| flchain, three residual blocks of 32: a gain of 7.8e5 | Refused; 1 fits | | | |

Most ECG probabilities are saturated, but the client also checks 16 known logits per chunk. The errors include the added noise, on 100 records, or 16 for the larger images. Those jobs took 18 to 154 core-seconds for both runs on a busy EPYC. The table predates the compact keys of [relu-networks](relu-networks.md#time-and-keys). Compiling for 64 records, or refusing, took 0.5 to 5 core-seconds.

The two refusals are limits of the bound, not of the method's precision on real records. Each normalization without a proved least variance multiplies the gain by about 300. A larger `eps` lowers that by its square root.

### A second set

Twelve further models were written after the first set worked. **Only four compiled at once.**

| Model | At first | Cause | Now |
|---|---|---|---|
| 28 × 28 with 8 and 16 channels; ECG with 32 and 64 channels; residual blocks of 64 | Fit | | |
| One residual block, then a normalization and a GELU | Fit | | |
| ECG with 12 leads of 250 samples | Refused | 3,000 inputs | Fits |
| A residual ECG network with adaptive average pooling; 1,000 samples with a global maximum | Not converted | `GatherND`, `Where`, `ReduceMax` | Fit |
| ECG with GELU and `ceil_mode` | Not converted, and then refused at any `max_error` | A padded window has the maximum of an element with itself. The difference's range was its rounding error, which so became 0.97 of the unit | Fits |
| A normalization with SiLU; with the `tanh` GELU | Refused | No such curves | Fit |
| 128 and 64 units, each with a normalization and GELU | 0.05 fit | The bootstrap's error passed by the series' largest slope, where z is zero | 0.02 fits. Its gain is 4e4 |
| Two residual blocks that each end in a normalization | Refused | Neither has a proved least variance, so the gain is 7e6 | Refused, without a `max_error` that fits |

Of these, the ECG networks with 12 leads, with residual blocks and with GELU, and the residual blocks of 64, also ran under encryption, with errors of at most 0.001. The others were only compiled.

Still refused: a normalization per token or per group, recurrent layers, more than 16 layers, of which a 2 × 2 max pooling with its ReLU is three, and more than 16,000 units.
