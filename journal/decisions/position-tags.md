# Ciphertexts without a known answer

## Problem

A known-answer record needs a spare record index, and reaches a per-batch output only through affine nodes. Three cases had none:
a batch that exactly fills one ciphertext, fewer than 8 records per ciphertext, and a nonlinear function of a sum over the batch.
Long vectors and means add two more. There the client accepted swapped ciphertexts, and a sum that lacked or repeated a chunk.

A wrong key was already rejected there, by the imaginary parts and the root mean square of the slots. A corrupt plan or constant is
found by the worker, which verifies both after every task that may lack a known answer.

## Options

| Option | Outcome |
|---|---|
| Always reserve an index | A full batch takes two ciphertexts. A quarter of the benchmark's jobs are full, and a long vector would double too |
| A second, hidden sum for the known answer | Doubles the sum over the batch, and does not show that the first sum is complete |
| Multiply each chunk by a monomial that depends on its index | No room needed, but it detects the same faults as a tag and changes every encoder |
| Check one of the batch's own records | The client would have to store cleartext with the job |
| **A tag in the ciphertext's header** | No bytes and no time |

The tag is a residue modulo 65,521, in the unused half of the format version, so older readers refuse it and no size changes.
It is a multiple of the chunk's number plus the value's index. The executor passes it on, an addition of ciphertexts adds it, and
gateway, worker and client compare it with the position. A ciphertext without a tag is accepted, because stored batches have none.

## Limits

- An input's tag follows the header, not the residues. A result's tag also has a checksum of its bytes, since one flipped bit
  could otherwise pass ([review](review-functions-and-public-keys.md)).
- Two unrelated positions have equal tags with probability 1 in 65,521. Chunks of one block within a part never do.

The regression tests were written with the fix, and were not run against the earlier code. The existing tests of known answers now run
without tags, so that they still test the known answers.

## Rules in 0.5.0

- Each part names the right job, plan, generation and record count, and has the planned shape and scale.
- Each ciphertext carries the tag of its position in the batch. A sum over the batch adds the tags, which exposes a
  missing or repeated ciphertext. A result's tag also includes a checksum of its bytes.
- Each value is within the interval that the circuit can produce, and the imaginary part of a real output is within the
  bound. The real ring has none, and so reserves a known answer in every range.
- Records with **known answers**, which the client puts in unused slots, have those answers. In the coefficient layout,
  a checksum record does this for a pseudorandom sum of all records.

Without a slot for a known answer, the sum of a corrupt long vector can stay within
its interval. Other protections cover flipped bits, so this concerns only a defect that repeats.
