# Two costs of key selection that an independent test met

Neither gives a wrong answer, and neither is changed.

| Case | Measured | Cause |
|---|---|---|
| A logistic model of 2,000 features with its link on the workers | `keys generate` takes 12 s for 25 MB of keys, on the client or, for a catalog model, on a gateway. One compilation for 20,000 records takes 2.0 s, against 0.9 s in b65e0cf8 (one run each, on a busy machine) | 92% of the profile is in `CompileColumns`, mostly in `BoundEncodingErrors`, although the plan for 20,000 records is not in columns |
| Convolutional networks of 42 inputs and two or three layers of activations and max pooling, which just fit `pool-65536` | 5.3, 6.1 and 8.0 GB of resident keys. Similar ones with bootstraps take 2.5 GB | `auto` bootstraps only a circuit that fits no ring, so it does not compare the two sets of keys |

`keys generate` once took 77 s for five default boosting circuits. That did not repeat: five such circuits of 20 columns took 11.3 s of CPU, and 11.4 s with 0.5.0, in one run each on a busy machine. Of that, 56% selects the keys and 36% checks them
against every batch class. About a third of all of it copies and frees the plans of the column layout.

One of 40 such convolutional networks differed from PyTorch, by 0.1: both of PyTorch's exporters drop `divisor_override` of `AvgPool2d`, so the ONNX file already has another function.
