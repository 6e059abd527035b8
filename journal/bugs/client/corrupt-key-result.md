# A corrupt key gave a succeeded job that could not be decrypted (PROM-5)

## How it showed

An independent test of the known limits flipped one bit of a resident key. The next job succeeded, the client rejected its
result, and the job's idempotency key returned that result from then on.

## Cause

Keys were verified in the background, at most every 45 s, and so were encoded constants where a known answer would expose them.
A key's seed had no check at all, so a flip there spoiled every job until the key was evicted.

## Fix

A task verifies the key slices, expansions and constants that it has read, after its second run and before its outputs leave
the worker. A streamed task verifies each step's keys. Each binding of a key compares its seed with the header's digest.

The task fails with `DATA_LOSS` only once the key is evicted, which takes up to a second. The scheduler's four attempts take
less than that, so on a single worker they would otherwise all find the same key.

Tasks now share a step only if both or neither use expansions, and likewise cached constants, since each verifies its own.

Replacing a succeeded job was rejected: the client never tells the service whether a check passed, and a job has one outcome.

## Cost

One more read of a task's keys and constants. It was measured only [together with the second run](../worker/running-task-bit-flip.md#cost),
at 2.09 times the worker's CPU time.

## Tests

In `tests/worker/corruption_test.cc`, `AChangedKeyIsDroppedAfterItsNextUse` and `AChangedPlaintextFailsOneTaskAndIsEncodedAgain` now
require the very next task to fail, and `AChangedKeySeedFailsOneTask` is new. All three failed without the fix.

The fault case `substitute_resident_keys` counted its fault as effective only if a client received a bad result, which this fix
prevents. It now also accepts the worker's report of the corruption, requires those jobs to succeed, and overwrites the keys a second
time for its check of peers.

## A flipped bit in the rest of the parsed header

An independent test of the tenancy's and worker's fixes flipped a bit of the tenant's name in a resident key. Every job then
failed with `KEY_MISMATCH` until the worker restarted, because only the seed was compared with the header's bytes. Each binding
and each scrub now compares the whole header with a new parse of those bytes, which costs one parse of at most a few kilobytes.
`ChecksumTest.DetectsAFlippedBitInTheParsedHeaderOfAKey` shows it.
