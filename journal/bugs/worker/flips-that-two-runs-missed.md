# Two flips that the second run missed

Both showed in the tests of the [linear check](../../decisions/linear-check.md), and both were there before it.

## A partly expanded key

A test that flips one bit in a cached limb failed twice in a row, where one repair should follow one flip.

A task verified each key through the deepest slice that it had leased. Expansions are cached one segment per use, and a slice reads them only once
it has all of its own. So for a few uses, a shallow slice read cached expansions while the deepest one still used the seed, and nothing verified them. Both
runs then agreed on a wrong result, which the client's checks had to refuse. A check that was built in that state would have accepted it.

A `BoundKey` now holds whatever prefix of its expansions is cached, and verifies it. Verifying the whole resident key would also read segments that the task has not leased.
`CheckedTaskCorruptionTest.DetectsAFlipInAnyLiveBlock` failed without the fix.

## A result after its digest

In the fault injection, 8 of the first 4,200 flips changed the result's buffer after the worker had taken its digest. The stores trust that digest, so every
replica would hold an unreadable result of a finished job.

Moving the digest to the end of the computation would only shorten the window. Verifying in each store costs three hashes. The worker now hashes the buffer again after
the write, and fails the task if it has changed. The next attempt writes under another name. `CorruptionTest.AResultThatChangesAfterItsDigestIsNotReported` failed without the fix.
