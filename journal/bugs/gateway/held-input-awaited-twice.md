# A job waited twice for an input that its gateway could not send

## Symptom

`ProvisionalJobTest.JobsFinishWhileNoGatewayReachesAWorker` failed in CI, and then in 20 of 60 runs: one submission returned only at the end of its wait of 5 s, against a limit of 4 s.

## Cause

From reading: a worker waits 2 s for a held input, and then fails the task with `UNAVAILABLE`. The scheduler retried that task, still with the held input, and the shard promoted the job only after 3 s.
The second attempt did not notice the promotion, and waited another 2 s.

## Fix

The scheduler ends such a run at its first `UNAVAILABLE`. The shard already repeats a failed run from the stored input. The unchanged test then passed 40 of 40 runs.

The test has a fixed seed, yet its outcome varied between processes. That was [a bug of the simulator](../testing/unseeded-keys-in-directed-simulations.md).
