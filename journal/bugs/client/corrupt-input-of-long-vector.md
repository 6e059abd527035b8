# A long vector that is corrupted during encryption can give a plausible sum

**Open.** A tester found this while checking the linear check's description. b65e0cf8 behaves the same.

## Symptom

The tester cleared one bit of an input ciphertext in a batch file, and computed the file's digests again. That stands for a flip
in the client's memory between encryption and hashing. Dot products with weights of deviation 0.001 were then silently wrong:

| Elements | Wrong |
|---|---|
| 4,000 | 2 of 5 |
| 8,192 | 9 of 10 |
| 70,000 | 14 of 15, by up to 54 against a bound of 0.001 |

No fault on a server gave such a result: the digests detect a later flip, and P1 covers only the servers' hardware.

## Cause

One record fills these ciphertexts, so they have no known answer. Only the range check remains, and the proved range of a long
sum is wide. The manual said that the client detects every corrupt ciphertext, and now states the limit.

## Options, none built

- The client decrypts each ciphertext after hashing it. That about doubles its time, and a ward has no secret key.
- The client encrypts twice from one seed and compares the digests. That also doubles its time, and works on a ward.
- Every layout reserves a known answer. A record that fills a ciphertext then needs two, on the workers too.
