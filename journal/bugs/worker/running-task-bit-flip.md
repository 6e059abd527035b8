# A flipped bit in a running task (WRONG-25)

For plans in frequent use, the [linear check](../../decisions/linear-check.md) supersedes the second run.

## How it showed

An independent test of the known limits stopped a worker after it had encoded a result, and flipped one bit. The mean of
100 ages came back as 56.94 for 50, with a bound of 0.01.

## Cause

Checksums covered only what a worker caches, and a result got its checksum after its serialization. The client's checks
catch noise, but these changes are not noise:

- a coefficient during serialization, a rescale or a key switch, which shifts all slots by a moderate amount;
- one slot of a mask or a constant before its encoding, which changes one record;
- a weight between the parsing of a plan and its checksum, or a plaintext before its checksum, which then stays cached;
- the header's record count, by which a mean divides.

## Options

| Option | Outcome |
|---|---|
| Serialize twice | Covers the reported bit only |
| A known answer in every ciphertext | Needs new plans, so stored ones stay exposed, and misses a change of one slot |
| Compute twice only without a known answer | Misses one slot too. A rejected result would also stay with its idempotency key |
| Compute each step twice | Leaves the values between steps uncovered, and doubles a step's memory |
| **Compute the whole task twice, and compare the outputs' digests** | Covers every plan, in the same memory |

## Fix

Evaluation is deterministic, so `TaskRunner::ComputeTwice` compares bytes. The first run's outputs are freed before the
second starts. The second verifies the input's digest again, and reads intermediate values again. It reuses the input's
buffer if the workspace has room, so the stores send no more than before.

The runs share the plan, tables, constants and keys, whose checksums are verified after the second. A checksum proves
nothing about a flip that preceded it, so plans, plaintexts, key segments and expansions are built twice when they enter
the cache. The record count has no digest on its way, so `EncryptedValue.record_count` carries it from the client through
every task and back. Stored values have zero there, which is accepted.

## Cost

| `bench run --scenario secure --tenants 4 --rate 3000 --warmup 8 --duration 12` | Before | After |
|---|---|---|
| Worker core-ms per job | 70.9 (66.9 to 72.1) | 148.2 (146.5 to 157.3) |
| p50, ms | 61 (58 to 64) | 109 (107 to 121) |
| p99, s | 0.46 (0.45 to 0.61) | 1.63 (1.48 to 1.65) |
| kB that the stores send per job | 410 (410 to 411) | 408 (407 to 442) |

These are medians and ranges of three alternating runs of b78e601 and 528d195, on an otherwise idle machine with 32 AMD EPYC
cores. They include the [verification of keys](../client/corrupt-key-result.md). Streamed keys and intermediate values travel twice,
which this scenario does not measure. `capacity` doubles its compute costs; `bench simulate` still models one run.

## Tests

`tests/worker/running_task_corruption_test.cc` has the linker redirect five functions, and flips one bit in a random live block at
an allocation, before a checksum, in a serialized result or in a parsed plan. Each attempt must fail with `DATA_LOSS` or store the
bytes of an undisturbed run, and at most one may fail. Each case failed without the fix, and so did
`ResultDecryptorTest.RefusesAResultThatWasComputedForAnotherRecordCount`.

## Not covered

[A later fix](compiler-and-encoder-faults.md) covers the gateway's compiler and a defect in the encoder.

- A fault that repeats identically in both runs, such as a defective core. The two may run on the same one.
- A flip in the client, or in a gateway while it compiles a plan. Neither is a task, and no test has tried them.
