# Bit flips in a worker's memory

## Problem

Of 64 flips in a cached bias or weight, 24 gave a silently wrong result in a full ciphertext, where the client has no
known answer. A flip in a resident key made the client reject that job and 74 of 74 later ones, and nothing repaired it.

The two differ. A plan holds numbers before encoding, so a flip changes a result by a plausible amount. Keys and encoded
constants are residues in NTT form, where any change spreads over all coefficients and decrypts to noise.

## Decision

| Item | Options | Choice |
|---|---|---|
| Plan | Hash the fields that the executor reads, which must follow every change of the format; serialize the parsed message into a checksum | The second, after every task and after every error |
| Plaintexts that plans share | Rely on the plan's check, which comes after another tenant's task may have used the plaintext and reported | Check the source constant right after encoding it |
| Encoded constants | Read them again after every task; only periodically | After every task without room for a known answer, and otherwise at a use after 45 s. A count of corruptions fails the other tasks that used the set |
| Tables | Leave them, since a wrong NTT root gives noise; but a wrong root of the encoder changes a few slots plausibly | Verify those of the plan's primes after every task, and before a plaintext enters the cache |
| Keys | In the task, which adds a pass over up to a gigabyte to every job of a cold tenant; all keys periodically, which costs an idle worker | In the background after a use, at most every 45 s. Tasks that hold the key fail, and it is fetched again |

Any permanent error also drops the task's cached plan and manifest, since a flipped digest would otherwise fail every
later task on that worker.

`tests/worker/corruption_test.cc` flips the bits through `/proc/self/mem`.

At 30 s, verification took 2% of a worker's CPU time in `full-size` at `full` with 2 tenants at 900 jobs a minute, at
about 9 GB/s. 45 s leaves time for a pass over 12 GB and for the fetch within a minute.
Each of its tests, and each of `catalog_test.cc`, was seen to fail with its check removed from the new code. None ran
against the earlier worker, whose tests needed real threads and time.

## When each item is verified

| Item | Verified |
|---|---|
| Plan | After every task, before its outputs leave the worker; each constant also when it is encoded |
| Encoded constants | After every task whose ciphertexts may lack a known answer; otherwise at a use after 45 s |
| NTT and encoder tables | After every task, and after a constant is encoded. They are rebuilt in place |
| Key | In the background after a use, at most every 45 s; and before a peer gets it |
