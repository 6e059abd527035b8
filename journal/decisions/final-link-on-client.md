# The final link on the client

## Problem

A logistic regression is one dot product and a sigmoid. The sigmoid took nearly all of its time and all of its keys, and its polynomial's error is absolute,
so a rare outcome's probabilities were mostly noise ([W7](../bugs/compiler/negative-probabilities.md)). Boosting pays the same on top of its trees. The
client already applied a final softmax of over three classes.

## Options

| Option | Verdict |
|---|---|
| Tell users to pass `logits=True` and apply the sigmoid themselves | The stated bound would be against another function, and the command line could not do it |
| One flag per function, as `applies_softmax` | Each flag is carried through fusion and splitting, and a survival curve `1 - S ** exp(z)` needs a chain |
| Any trailing subgraph | The plan would carry a circuit, and a catalog model's weights with it |
| A chain of sigmoid, tanh, exp and uniform arithmetic, removed before compilation | Chosen |

## Design

`FinalSteps::RemoveFrom` replaces the chain f by a product with L, a bound of |f'|. The workers' output L z then has the circuit's own `max_error`, and no pass,
noise rule or check needs to know about the link. The client divides by L, clamps z to the interval on which L holds, and applies f. So its error is at most that
of L z, which the verifier has bounded. The rounding to the grid is already part of that bound.

L comes from interval arithmetic on 256 parts of z's range. On the whole range, the product of the steps' slopes for `1 - 0.9 ** exp(z)` with |z| <= 12
would be 17,000, against a true 0.37. Sigmoid and tanh need no range. An exponential takes it from `FuseFunctions`, and stays on the workers without one.

The noise is added to L z, so `safe_output_count` keeps its meaning. What changes is that the secret's holder learns z where f is saturated. So
`publish` and `switch_key` ignore the field, and circuits that do not ask for it run as written. The converters ask for it by default.

## Measurements

Death within 30 days on flchain: 9 features, `max_error` 0.01, one worker. Times are the tasks' `compute_s` in three alternating runs on a busy machine.

| | `link="server"` | `link="client"` |
|---|---|---|
| Ring degree | 16384 | 4096 |
| Uploaded keys | 31.6 MB | 49 kB |
| One record | 87 to 130 ms | 0.32 to 0.42 ms |
| 7,874 records | 92 to 93 ms | 1.8 to 2.2 ms |
| Largest error | 0.0066 | 0.0011 |
| Sum of the probabilities, expected 49.94 | 54.57 | 49.95 |

The sum on the server was 46.2 before results were clamped at 0. This gain changes the work, so the benchmark's circuits keep their sigmoids on the workers.

## Isotonic calibration

An isotonic function of flchain's scores has ramps between adjacent patients, so no polynomial follows it. The operation `interpolate` is one more step of a link, with its
steepest slope as L. The workers' dot product then needs more bits, and 2 MB of keys instead of 49 kB. The largest error on 256 patients was 4.6e-5 at `max_error` 0.01, because L is pessimistic nearly everywhere.
On the workers it becomes one `relu` per knot, which suits a few gentle ramps.

`CalibratedClassifierCV` averages its folds by default. Each further term of such a sum becomes a further output of the plan, with `is_link_operand`, which the client adds and then removes.
Scaling each of n terms by n L keeps one `max_error` for all outputs. Three or more classes would also need a normalization, and are refused.

## A subgroup's mean

The mean creatinine of patients over 65 is a sum over `maximum(count, 10)`, with up to 10,000 records.

| Where | Calculated need at `max_error` 0.01 | Verdict |
|---|---|---|
| Workers | The verifier takes the sum, up to 200,000, as independent of the count. So 1/count needs an error of 5e-8, the count 5e-6, and each record's comparison 5e-10. That is about the bound of one rescale at a scale of 2^50 | Refused |
| Workers, knowing that sum <= 20 count | Both the approximation and the noise analysis would need relative errors, and the inverse a degree in the thousands | Not built |
| Client, with an approximate count | The same 5e-6 for the count | Not built |
| Client, with the count rounded exactly | 0.5 for the count, and 0.1 for the sum | Chosen: 205 MB of keys, an error of 3.8e-5, and one job of 10.9 s on a busy machine |

A circuit that does not ask for the link should run as written. This one would not run at all, so the division moves as a last resort, like the clamp of a rounded output.
It shows the sum and the count to the holder of the secret, who could decrypt the records themselves. With `publish` or private weights that argument fails, and the circuit stays refused.
The cost is one failed search before each compilation; `link="client"` skips it.

## Rules in 0.5.0

| An output that ends in | Example |
|---|---|
| `softmax`, `weighted_median` | |
| A chain of `sigmoid`, `tanh`, `exp`, `interpolate` and arithmetic by single constants | `1 - 0.9 ** exp(z)` |
| A sum of up to 32 such chains | The mean of a calibration's folds |
| A division by an integer, or by its `maximum` with a constant | A subgroup's mean: its sum over `maximum(count, 10)` |

A statistic of the batch that would otherwise be refused gets that division whatever `link` says, unless it has `publish` or is a model of the
catalog. The floor of a count therefore hides no small subgroup from the holder of the secret.

The holder of the secret can learn the link's argument and constants, also where the result is saturated. A `switch_key` output and a
circuit with `publish` therefore ignore the field. An exponential whose argument has no provable range stays on the workers.
