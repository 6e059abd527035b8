# The client encrypts and decrypts twice

## Problem

[A bit that flipped during encryption](../bugs/client/corrupt-input-of-long-vector.md) was silently wrong wherever no known answer
exposed it. Merged jobs make that worse: their inputs are added, so one corrupt ciphertext would reach other jobs' records.

## Invariant

A value leaves the client only if two runs agree on it, and everything that the runs share is verified after both.

| Data | Confirmed by |
|---|---|
| Reading and preprocessing | The pass that validates the records keeps one checksum per 512 KiB, and the pass that encrypts compares them |
| Comparisons of trees, packing, encoding, masking, serialization | A second run from the same seed, with the negated encoding. The bytes must be equal |
| A ciphertext from SEAL | The second run decrypts it in SEAL, and compares every slot within 8 times the noise |
| The plan | Each run reads its own parsed copy |
| Keys | A secret is derived twice and a public key is parsed twice. The copies are compared |
| FFT and NTT tables | `Context::VerifyTables` |
| The part, until the service has its digest | `EncryptedValue.checksum`, from the second run. The gateway and the worker verify it |
| Decryption, decoding, noise, links and rounding | A second run. The rows must be equal |

The client used to send no digest, so a part was unprotected in a `MemoryBatch` or an upload queue. A check within the client cannot
close that interval, because a later copy always follows it.

## Options

CPU time in µs of one ciphertext on one thread. Each figure is the least of 75 runs on a very busy machine, so only rough ratios hold.

| Input | First run | Negated second run | Decrypting the input instead |
|---|---|---|---|
| Logistic model, ring 16,384 | 381 | 574 | 346 |
| The same on a ward | 1,700 | 1,928 | Impossible |
| A block of a long sum, ring 8,192 | 138 | 206 | 92 |
| Rolling sum in coefficients, ring 4,096 | 47 | 47 | 21 |

- **Decryption** is up to half as costly, but the figure omits the second packing that it needs for comparison. A ward cannot use it. It needs a
  tolerance for each compact form, and cannot tell a flipped sign in the FFT's roots, which the inverse undoes. Only SEAL uses it, because its
  randomness cannot be replayed.
- **A random linear identity** was not built. The second packing, the mask's expansion, the FFT's check and the read of the bytes would remain, so it
  would save about the NTTs. It needs transposed weights per ring and compaction, and rules for a ward's division and for rounding.
- **A known answer in every layout** doubles the workers' time for full ciphertexts, and misses a flip in one record.

## Cost

Whole calls, old and new alternately, measured in the same way:

| Call | Before | After |
|---|---|---|
| Encrypt one record of a logistic model | 748 | 1,858 |
| The same on a ward | 2,362 | 3,590 |
| Encrypt 20,000 such records | 19,157 | 21,875; 32,900 in the two other rounds |
| Encrypt a vector of 70,000 | 3,169 | 4,122; up to 6,730 |
| Decrypt 9 rolling sums | 68 | 131 |
| Decrypt a vector of 4,096 | 452 | 728 |
| A server validates a part of 185 KB | 0.9 | 5.0 |

So expect twice the client's arithmetic. A SEAL decryptor is called once per input and twice per result.

## Fault injection

`client_faults_test` flips one bit of a live buffer at a random allocation, in a forked process with fixed random bytes. A trial is wrong if the service
would accept other ciphertexts than the clean run's, or if other rows return. That is stricter than the error bound. Of 2,000 flips each:

| | Wrong before | Wrong after | Detected after |
|---|---|---|---|
| Encryption: long vector | 539 | 0 | 695 |
| Coefficients | 479 | 0 | 842 |
| Trees, one record | 293 | 0 | 608 |
| Public key | 609 | 0 | 740 |
| SEAL, as a mock | 470 | 0 | 625 |
| Decryption: long vector | 66 | 0 | 644 |
| Coefficients | 133 | 0 | 736 |
| SEAL, as a mock | 62 | 0 | 642 |

It found two gaps in the first version:

- A task held a pointer to its records, which both runs followed (2 of 750 flips). Each run now computes the address from the chunk's index, which the tag covers.
- The secret's coefficients, which key the output noise, had no copy (10 of 1,500). That changed results only within their bound.

## Not covered

Rows after they have been returned. Files, pipes, tables, the scorer's queue, labels and evaluation keys were [added later](../bugs/client/unprotected-client-memory.md). As on a worker
with two runs, a defect that repeats is detected only in the encoder. Flips in registers and on the stack were not injected.
