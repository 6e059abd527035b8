# Secrets in time and in memory

## Problem

A review found that decoding branched on the decrypted values, and that secrets reached core dumps.

- The decoder skipped mixed-radix digits that were all zero, on every parameter set.
- With 60-bit and 40-bit primes together it reduced by division, and then branched on the sign.
- Secret polynomials were wiped on destruction, but lived in ordinary pages. The decoder's digits, which hold the message
  plus its noise, and the encoder's, which hold the encryption's error, were not wiped at all.

## Decisions

The decoder now computes every digit, and sums them by Horner's rule so that zero digits cannot overflow. That is
quadratic in the limbs, but results have one or two. The wide reduction is Shoup's. Clang may turn a conditional move
into a branch, so the library is built without that pass.

Secrets get their own slabs of the memory pool, with `MADV_DONTDUMP`, and their blocks are wiped when freed. Disabling core
dumps for the process was not an option: the library also runs inside users' Python programs. After each operation on a secret,
32 kB of stack are overwritten.

Not covered: vector registers, swap, and the unrounded values that `Decrypt` returns to its caller.

## Tests

`constant_time_test.cc` single-steps the decoder with the trap flag on two messages and compares a hash of the instruction
addresses. A timing test would be flaky, and the guests have no hardware counters. It does not see data addresses.
`secret_memory_test.cc` searches the process's writable mappings for words of a secret. Against 0.3.0 the first failed with all
three instruction sets, and the second found all 64 words in pages that a dump includes. The second once found a word that the
test itself had spilled to its stack.
