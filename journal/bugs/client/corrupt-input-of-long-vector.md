# A long vector that is corrupted during encryption could give a plausible sum

A tester found this while checking the linear check's description. b65e0cf8 behaves the same.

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
sum is wide.

## Fix

[The client computes twice](../../decisions/client-hardware-faults.md), and sends a checksum of each input that the service verifies.
That entry has the options, the cost and the test.
