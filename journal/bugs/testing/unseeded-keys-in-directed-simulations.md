# Directed simulations used random keys, and did not replay

## Symptom

`ProvisionalJobTest.JobsFinishWhileNoGatewayReachesAWorker` has a fixed seed, yet failed in 20 of 60 processes while [a bug](../gateway/held-input-awaited-twice.md) was present.

## Cause

Secrets, keys and ciphertexts come from OpenSSL. Their digests are parts of object names, and a name's hash selects the replica that is asked first. Only the fixture of the random histories replaced OpenSSL's generator,
and only those histories had a test of their replay. Every other simulation with real keys took another schedule in each process.

**Wrong guess:** the order of hash tables, or of containers of pointers. The histories, which run the same servers, already replayed in another process.

## Fix

Every `Simulator` seeds OpenSSL for its thread, so no fixture can omit that. With `KEYLEASE_PRINT_TRACE_DIGESTS` set, each simulator prints the digest of its events, and so two runs of any suite can be compared.
`ClusterReplayTest` does that for the test above and for histories with merged jobs, and fails without the seeding. Two runs of the suites `simulation`, `coordinator`, `store`, `worker` and `gateway` gave equal digests for all
2,399 simulations, with six seeds for each kind of history.

The first version of the fix also seeded the names of temporary directories, so concurrent test processes shared one. Those names now come from the kernel.
