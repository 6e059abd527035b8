# Long vectors and cohorts

## Problem

A value had to fit one ciphertext: 32,768 elements. A polygenic score has 1,000,000, and a day of samples 86,400. A convolution counted as its
whole matrix. Means over a batch needed the batch's size, which no instruction knew.

## Segments

| Option | Outcome |
|---|---|
| Coefficients | One output column needs 26 guard records and a checksum record per chunk: about 150 MB for one record of 1,000,000 |
| A ciphertext count in every pass | Changes lowering, scales, keys, the verifier and the executor |
| **A rewrite into shorter nodes** | The column layout is its case of length 1. No later pass changes |

A window reads a slice that overlaps the next segment, which costs a limb and a rotation. Overlapping input blocks would save both, but
only for windows on inputs; they were not built. A window longer than half of the slots is a sum of shorter ones. A cumulative sum of over 128
elements is a rolling sum of the padded vector.

Each piece of a dot product first had its own sum of rotations. Products of equal shape are now added before that sum. The same change
serves columns: 8,191 records of a risk score took 55 estimated ms with a conjugation per pair of features, and take 20.

Two records under `auto`, from `measure_compiler circuit --records 2`, one run each at a load of 50 to 80. All were within their bounds.

| Circuit | N | Limbs | Key MB | Core-ms | MB in + out | Compilation, s | Plan MB |
|---|---|---|---|---|---|---|---|
| Dot product of 1,000,000 | 8192 | 2 | 10.5 | 30 | 25 + 0.3 | 1.9 | 56 |
| 100,000, then a sigmoid | 16384 | 9 | 429 | 277 | 12 + 0.1 | 0.4 | 5.6 |
| Rolling mean of 86,400, window 60 | 8192 | 2 | 2.9 | 104 | 1.9 + 5.8 | 1.5 | 8.5 |
| Window 3,600 | 32768 | 2 | 25 | 211 | 2.9 + 8.8 | 0.8 | 8.6 |
| Window 43,200 | 32768 | 3 | 49 | 638 | 14 + 9.8 | 2.2 | 8.0 |
| Rolling variance, window 300 | 8192 | 4 | 19 | 311 | 4.2 + 6.0 | 3.4 | 8.7 |
| Convolution of 86,400 with 201 taps | 8192 | 3 | 39 | 214 | 6.3 + 3.6 | 1.6 | 10 |
| Cumulative sum of 86,400 | 32768 | 4 | 148 | 1,454 | 18 + 18 | 6.5 | 10 |

On a local cluster, `keylease run` scored 5 records of 1,000,000 variants from a CSV file in 14 s, and in 6 s once the plan was compiled.
The gateway's peak resident set was 655 MB. The plan holds each range twice, a known answer and a packing factor beside each weight;
shortening those is the next step.

What failed: a range per position in every partial sum of a window exceeded the compiler's limit on numbers, so those nodes now keep one
range. Trying the rings from the smallest spent the whole work budget on a cumulative sum, so the search starts from the window's length.

## Means

| Option | Outcome |
|---|---|
| The client divides | Serves only a mean that is an output, so no variance |
| Multiply the sum by 1/n | One more limb, and the sum's range and error are those of `max_records` |
| **The mask's weight is 1/n** | No further limb. A record's error counts once, so an approximation need not be closer than for one record |

The analyses assume the largest batch, and give the mask a gain of one over its count of record indices. That is sound for bounds at every size,
but not for variances: the mean of one record has all of its noise. So a graph with a mean does not treat its addends' noise as uncorrelated.
The encoder's floating-point error first counted once per possible record, which refused a variance at `max_records` 1,000,000. It is relative to
the weight 1/n, so it counts once per record index.
