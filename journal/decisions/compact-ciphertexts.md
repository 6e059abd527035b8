# Ciphertexts as selected coefficients

## Problem

A one-record rolling sum sent 205 kB and received 410 kB, and the mean job moved 1.44 MB. After hybrid keys the data
path is half of a job. Residues were already packed to their primes' bits, but in NTT form every residue matters.

## Observations

Coefficient i of a decryption is c0[i] + (c1 s)[i]. It needs all of c1, but one coefficient of c0. In coefficient
form, low bits are noise: those of c0 add a uniform error, and those of c1 that error times the secret.

| Option, from the prototypes | Result |
|---|---|
| Round results to fewer bits | 410 kB become about 255 at N = 32768. 25 bits are too few for slots there: c1 needs 34 to 37, and c0 about 9 fewer |
| Send only a subring's coefficients of c0 | The risk score's result is 68 kB, and its last sum over lanes is free |
| Drop low bits of an input | 7 of 32 bits on one prime; 1 to 2% on several |
| Omit the input's coefficients that hold no record | 588 kB become 146 for 64 records of the risk score |
| Keep c1's bits and round only c0 | Removes the rolling sum's leak of the secret, for 2% more bytes |

## Decisions

- One selection, `i < end and i % period < run_length`, covers subrings, prefixes and their combination in 12 bytes. A
  bitmap would be 4 kB at N = 32768, more than a one-record input.
- Rounding is allowed on one prime only. On several it saves 1 to 2% and needs multi-word arithmetic.
- Rounding is in 64-bit fixed point. The prototype's doubles lose the last bits of a 50-bit prime, and cannot hold 60.
- Format 1 is still written wherever it suffices, so clients of 0.3.0 read the results of their plans. Each shape has
  exactly one header, which the parser checks by writing it again.
- An omitted coefficient decrypts to (c1 s)[i] exactly, an equation for the secret. Having the parsed ciphertext
  remember its selection, so that decryption zeroes the others, was rejected: in-place operations would carry a stale
  selection. The client compares the header with the plan and reads only the plan's coefficients.
