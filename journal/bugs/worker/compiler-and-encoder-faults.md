# Faults in the compiler and the encoder (W8)

## How it showed

[The second run of each task](running-task-bit-flip.md) listed two gaps, and a review of the known bugs confirmed them by reading.

- A bit that flips while a gateway compiles changes a weight or an instruction. The plan then gets its digest, so every later check
  defends the wrong plan. The known answers can come from the same wrong weight.
- Both runs of a task encode each constant and mask with the same operands. A defective core gives both the same error. In a prototype with one
  stuck bit of the multiplier, two identical encodings let 17 of 8,000 defects reach the client, and a negated second encoding none. A wrong
  mask or weight is not noise, so the client need not notice it.

## The compiler

| Option | Outcome |
|---|---|
| Interpret the plan on cleartext and compare with the circuit | Needs a second executor, and samples miss a wrong weight that they multiply by almost zero |
| Compile twice, one after the other | Doubles the wait of a circuit's first job |
| **Compile in two processes at once, and compare** | The same wait on an idle gateway. Up to 7 GiB for compilations instead of 5.5 |

A compilation above 512 MiB still runs alone, so its two runs follow each other under one permit. With one permit for each, the second
would have timed out behind the first. Only plans that are stored compile twice. The test of whether a circuit compiles, and the selection of
keys, can only cause a visible error.

The same kind had three more cases:

- Both processes read one copy of the circuit's text, so each compares it with the stored digest.
- The plan can change in the gateway after the comparison. Each process now returns the plan's digest, which must be that of the stored object.
- A refusal is cached, so a flip could refuse a valid circuit until a restart. Refusals must agree too.

## The encoder

`EncodingPath::kNegated` encodes the negated values and negates the plaintext. Rounding to nearest is symmetric, so the bytes are those of
the direct path, while the NTT sees other operands. A cached constant takes both paths. A mask, and a constant that is encoded for each
operation, takes one path in each run, which costs no further encoding.

The first guess was that negation covers the whole encoder. It does not cover the FFT: a sign changes no mantissa, so a defective
floating-point unit repeats its error exactly. Scaling changes the mantissas but also the rounding, so it cannot give equal bytes. The negated
path therefore computes one more FFT, of 0.7 times the values, and bounds the sum of the coefficients' differences, which bounds every slot, by 2^-38 of the largest slot.

## Tests

`FaultyCompilerTest` gives the gateway a compiler program whose first response differs. `EncoderDefectTest` sets one bit in the results of every
NTT or FFT of the encoder, for a cached constant, an uncached one and a mask. All failed with one compilation and with identical encodings, and
the FFT's cases also with negation alone.

## Not covered

- A defect that repeats in both compiler processes, which needs both on one defective core.
- A flip in the client.
