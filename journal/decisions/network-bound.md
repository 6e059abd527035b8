# The bound of a neural network, for a reviewer

Only its author and [a second model](review-real-ring-and-networks.md) have checked this argument. Files are in `src/compiler/networks/`. [relu-networks](relu-networks.md) and
[convolutions-and-normalization](convolutions-and-normalization.md) give the reasons, and [bootstrap-error-bound](bootstrap-error-bound.md) the bootstrap's own bound.

**Claim.** For every input in range, each decrypted output is within `unrounded_error_bound` of the circuit's, unless a noise source exceeds its bound in the model of docs/compiler.md. Its deviation over encryptions is at most `decryption_noise_stddev`.
The first claim has no first-order step. The second is first order, as for all circuits.

## What is trusted

The extraction, the forms, the gains, the three certificates and the verifier. The selection of levels, the layout's quality, all estimates and all fits are not: a wrong one gives a refusal or a slow plan. **The emission is trusted to
match the design**, which only the encrypted tests check. The verifier reads the design, not the instructions.

## Steps

| | Statement | Where | What to check |
|---|---|---|---|
| 1 | The circuit equals layers of rows and activations, within each row's `rounding_error` | `neural_network.cc`, `activation_patterns.cc` | A pattern's constants are uniform. A nearly centered vector is taken as centered, and its mean is charged to both the arguments and the results |
| 2 | Each exact argument is within 0.97. A normalization's have a norm of at most 0.69, and a projection of at least `min_norm` on one direction | `unit_forms.cc` | The direction comes from a search, but its bound from the same forms as every range. A GELU is the ReLU less at most 0.171, and a SiLU 0.279 |
| 3 | A decrypted argument is its row of the decrypted units, plus a row error. Its imaginary part is at most 2^-29 | `AddLayer` | Every diagonal's rounding counts at N / 2, also at zero weights, and once per position that a repeated result sums. A bootstrap of units counts as noise of the operand |
| 4 | Decrypted arguments stay within 0.98, and a normalization's within a tenth of `min_norm` | `AreArgumentsInRange` | By induction over the layers. Errors restart at a normalization, which is valid because step 2 holds for any unit vector there |
| 5 | A decrypted unit is the exact activation of the real part of its decrypted argument, plus a certified error | Below | Padding is a valid argument too: it is noise, or a copy of a row |
| 6 | So the output's error is the sum of those errors times a gradient of the exact network, at secant slopes | `BoundError` | [0, 1] for a ReLU and [−0.13, 1.13] for a GELU. A normalization's mean Jacobian is symmetric with eigenvalues in [0, 1 / r], because both ends of the secant lie in the half-space of step 2 |
| 7 | The gains enclose that gradient for all such slopes | `network_gains.cc` | A normalization's radius applies to the norm, so every element of its box has the whole norm |
| 8 | The deviation sums the variances through the polynomials' slopes | `BoundStddev` | Noise of different positions and sources is taken as uncorrelated. The sparse secret's share has the weight N |

## The certificates

**ReLU** (`relu_error.cc`): [relu-networks](relu-networks.md#the-certificate).

**GELU** (`gelu_gate.cc`). `BoundPolynomialError` compares the program with the distribution function of `gelu_curve.cc`, or with that of the arcsine, on a grid that bounds a polynomial. The target's tail comes from a Bernstein ellipse: check that
the arcsine is analytic there, and that its imaginary part is at most its argument's. The slope's error follows from Bernstein's inequality at 0.98. The first order of the
bootstrap's error passes by 0.243, the maximum of z F′(z), and its higher orders count as errors of the nodes.

**Normalization** (`normalization_gates.cc`). The invariant before each gate is an interval for the norm of the real parts, a bound on the norm of the imaginary parts, and a bound on how far the direction has turned.

1. The series' exact argument is in [−1, 1] by that interval. The squared imaginary parts, the rescale and a bootstrap are its error.
2. v P² is a polynomial, after the arcsine is replaced by its series. Its range gives the next interval, widened by the factor's error over the least factor.
3. The sum over positions and conjugates makes that error real and equal everywhere. Only the sum's own noise and the product's turn the vector.
4. The last gate's distance from norm 1 is the *ripple*. The Jacobian of step 6 ignores it, so the deviation adds all of it, as if it depended on all earlier noise. After any bootstrap it has the sparse secret's weight.

## Weakest points

- The variances of step 8 are an argument, not a proof, and `safe_output_count` rests on them. The tests compare them with two encryptions only at N = 1024, where the result's compaction dominates.
- The curves' slopes and distances in `gelu_curve.h` are constants, which a test checks on a grid of 0.001.
- Floating-point margins are constants with a stated reason, not derived by a tool: 2^-39 for sums over units, 2^-42 for series and 2^-47 in a normalization.
- Encrypted errors reach the bound in degenerate networks. For ordinary ones they are far below it, and a test would miss an omitted term that is not the largest.
- The known answers argue against corruption, as [bootstrap-insertion](bootstrap-insertion.md#what-keeps-the-guarantees) says. Where units are bootstrapped, corrupt data becomes small and real, and the fixed known answers of private weights
  may then lie where all units are inactive. The plan is refused unless they differ by four times its bound.
