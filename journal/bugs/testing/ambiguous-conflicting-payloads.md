# The fault check attributed a result to the wrong one of two payloads

## How it showed

A whole fault check reported one violation of P1 in 349,576 jobs. Payload 0 of a job was accepted as `queued`. Payload 1 was sent under the same identifier 11 ms later, and
the result was recorded as payload 1's.

**Wrong guess:** that the second call's held input had served the accepted job. That call returned `succeeded`, which looked like a wait. But no conflicting submission ever waited, so no input was held.

## Cause

The checker was wrong. It attributes a result to the payload with the smaller error, and this job had one record with one output. The history has only that error and a digest of the decrypted
value. Replaying the client's random streams found the one draw that reproduces the digest:

| | Value | Error, with a bound of 0.001 |
|---|---|---|
| Decrypted | 0.403850 | |
| Payload 0 | 0.403249 | 0.00060 |
| Payload 1 | 0.403462 | 0.00039 |

The sigmoid's polynomial shifts all results there. The tenant's five other single results from 0.38 to 0.41 have errors of 0.00052 to 0.00068, as payload 0 has.

## Fix

The client draws the second payload again until the expected results differ by more than twice the bound. No result can then be within the bound of both, and the check is unchanged.
Accepting any payload within the bound would also end the false report, but would test nothing for such a pair.

Conflicting submissions now wait in half of the calls, and in a quarter so briefly that they are promoted. In 30% of the pairs the second follows the first one's answer within 30 ms, against at most 20% before.

## What the search found in the shard

The invariant is that **a job's result comes from the input that its acceptance names**. Two paths broke it. On both, the computed payload had been sent before the acceptance, so it could have won
anyway and no client could observe a broken promise. The client library never sends other records under a provisional job's identifier.

| Path | Now |
|---|---|
| A provisional run continued when a concurrent submission stored another payload under its admission and was accepted | An acceptance carries the held input's checksum. Any other stops the run, and the job runs from its stored input |
| A run that waited for a commit, and was promoted meanwhile, reached the scheduler with its stored input before the acceptance was durable. The scheduler shares a stored job's completion with the next leader, which may have accepted another payload | `SubmitJob` adds no job while its acceptance is being committed |

The other paths were read and left: a stored input has a unique name and a verified digest, a held one has its admission's number and a checksum, and a gateway returns a worker's bytes only if they have the committed digest.

## Tests

`ProvisionalJobTest.TheAcceptanceOfAnotherInputStopsTheRun` and `AStoredInputDoesNotRunBeforeItsAcceptanceIsDurable` fail without the fixes. The Spin model has the property `ACCEPTED_INPUT`, which
the first path violates. `AHeldInputNeverServesAJobThatWasAcceptedWithOtherRecords` runs the wrong guess on the real servers at 100 delays, and passed before the fixes too.
