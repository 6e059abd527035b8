# Public-key encryption for wards

## Problem

In 0.3.0 every host that encrypts holds the secret, and so can decrypt every result of its hospital. A public key removes
that, but its noise is larger, and an operator who serves the key could serve one of their own.

## The scheme

The public key of a ring is a seeded encryption of zero on the whole pool: (b, a) with b = e − a s. For an input on the
primes Q, the ward picks a further prime p of the pool, samples a ternary u and errors e0 and e1, computes
(b u + e0, a u + e1) modulo Qp, divides by p with rounding, and adds the plaintext. The key and the ciphertext are RLWE
samples within the pool's modulus, with the distributions of the secret and the errors. So the pool's security level holds.

Decryption gives the plaintext plus

    (e u + e0 + e1 s) / p + r0 + r1 s

where r0 and r1 are the rounding errors, uniform in ±1/2. With σ = 3.3 and ternary variance 2/3, one coefficient has

    V = σ² (1 + 4N/3) / p² + (1 + 2N/3) / 12

If Q is the whole pool, p is 1 and the second term is absent. The verifier takes p from the emitted input's primes.

| Deviation of a coefficient, over 4 secrets | Divided: stated, measured | Not divided: stated, measured | Key bytes |
|---|---|---|---|
| N = 4096 | 15.1, 15.2 | 243.9, 240.3 | 48,760 |
| N = 16384 | 30.2, 30.1 | 487.8, 480.2 | 880,760 |
| N = 65536 | 60.3, 60.2 | 975.5, 958.9 | 14,303,352 |

Symmetric encryption has 3.3. The division gains 4 bits, which the coefficient layout needs: it has one prime of 50 bits.

## The bound

**Slots.** A slot has variance N V. Its noise is dominated by products of two complex Gaussians, as a rescale's is, so it
takes the same tail factor of 32.

**Coefficients.** An output is Σ w_i n_i over k input coefficients. For a symmetric encryption the n_i are independent, and
13 deviations suffice. Here they share s. My first version kept 13, which is unsound: for a fixed s, the variance is
Σ_j |w(ζ_j)|² |s(ζ_j)|² up to a constant, so weights with a narrow spectrum see few values of s and may meet large ones.

Normalized to 1, that variance is Σ λ_j E_j over the N/2 conjugate pairs, with exponential E_j and Σ λ_j = 1. Since
|w(ζ)|² ≤ k Σ w_i², each λ_j is at most λ = min(1, 2k/N). That also holds for a sum over several ciphertexts, whose r1 are
independent. Then

    ln E exp(θX) ≤ −Σ ln(1 − λ_j θ²/2) ≤ (θ²/2) / (1 − cθ),   c = √(λ/2)

and Bernstein's inequality gives |X| ≤ √(2L) + cL with probability 1 − 2 exp(−L). L = 62.4 is 2^-89. The code uses 13 in
place of √(2L) = 11.2, so the factor is 13 + 62.4 √min(1/2, k/N): 20.8 for 64 weights at N = 4096. Like the rest of the
noise model, this treats the values of s at the roots as independent Gaussians.

The checksum record keeps its tolerance. Its signs are pseudorandom, so its spectrum is wide, and a miss would only reject
a right result.

## The count

`safe_output_count` is N (σ_added / σ)² with the whole σ, so V enters it through the variance pass. That is needed here:
r1 s is a linear form in the secret whose coefficients the ward knows, as the operator knows those of a rescale. A ward that
sees outputs therefore learns about s at the rate that the count assumes. A forged ciphertext can make r1 arbitrarily large,
so the count does not cover it.

## Measurement

One tenant's benchmark circuits under `auto`, default plans, one full chunk. σ is over 3 pairs of encryptions of zeros
under different secrets. Each cell is secret key; public key.

| Circuit | σ stated | σ measured | log₂ count | Bound before added noise | Input bytes |
|---|---|---|---|---|---|
| Risk score | 2.0e-7; 2.0e-7 | 1.8e-7; 1.9e-7 | 30.7; 30.6 | 6.7e-4; 6.7e-4 | 585,848; 1,171,544 |
| Matrix product | 2.7e-7; 2.9e-7 | 2.6e-7; 2.8e-7 | 30.2; 30.0 | 2.4e-4; 2.4e-4 | 317,072; 675,024 |
| Rolling sum | 3.6e-7; 3.6e-7 | 3.6e-7; 3.7e-7 | 30.2; 30.2 | 6.7e-6; 8.1e-6 | 14,968; 40,536 |
| Deep network | 8.0e-7; 8.0e-7 | 8.0e-7; 7.9e-7 | 30.1; 30.1 | 2.5e-4; 2.5e-4 | 2,252,888; 4,505,656 |

No plan changed its ring, its limbs or its estimated time: the planner raises the input's scale or keeps more of its bits.
Of 240 random circuits, every one that compiled for the secret key also compiled for the public key. The 208 with N up to
16384 ran, all within their bounds.

## Distribution

| Question | Options | Choice |
|---|---|---|
| Where the key is stored | A role in the manifest: workers would prefetch it, and placement would count it | An object under the generation's prefix, which is collected with it |
| Which rings | Those in use: a batch size may select another plan, and a ward cannot add a key | All five, about 19 MB, and only for tenants that have a signing key or such a circuit |
| Whom a ward trusts | The first key that it sees: the operator is there first | A pin that the key holder writes |
| The key of row labels | The ward's own seed: the key holder could not verify labels. A shared key for all batches: a ward could test guesses against other jobs | One derived from the signing seed, only for these circuits |

The Ed25519 signature covers the tenant, the generation, the secret's identifier, the parameters, the ring and the key. An
old signature stays valid, so a ward records the newest generation that it has seen. An operator can still withhold a
rotation from a ward that has not seen it.

A host with the secret encrypts symmetrically for the same plan, at half the bytes.
