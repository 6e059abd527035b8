# F42 and K36: a process with 300 clients never reconnected

**Found by** a tester with many clients. K36, that a slow client declares healthy gateways failed, was [left open earlier](lookup-threads.md).

**Symptom.** After both gateways had been down for 12 s, the process stayed 100% busy and hundreds of jobs failed, while the gateways were nearly idle.

**Cause.** Each client had a failed channel per gateway and opened more for probes, and gRPC repeats a failed channel's attempts for good. They timed out in the process's own queues.
I had expected handshakes in the profile, but half of the time was in OpenSSL and the allocator on gRPC's **resolver** threads. My reading is that gRPC builds a TLS context there for each new channel and each new resolution,
so even refused attempts are expensive. The limit of 100 probe connections a second covered only part of them.

**Fix.** No call or ping starts on an unconnected channel unless `AdmitConnection` grants one of the process's 16 attempts for that address. A refused channel is destroyed, which ends gRPC's repetitions.
Waiting behind attempts that succeed counts toward no timeout. Behind attempts that fail or are late it counts as their failure, so every client still leaves a silent gateway. A few clients never reach the limit.

For K36, that limit bounds the storm, and bytes that the process has not read yet count as the gateway's response. A response that gRPC has read, but whose callback waits, still counts as missing.

**Tests.** `ConnectionLimitsTest.ManyClientsStartFewHandshakesAndAllRecover` failed on 0.5.0, with 450 connections against a bound of 64. `JobServiceTest.BytesThatTheProcessHasNotReadAreAResponse` covers K36's rule through a new interface;
K36's collapse was never reproduced on one machine. The tester's script passes.

**Cost.** A process opens at most 16 connections to one gateway at a time, so hundreds of clients on a distant link start over some seconds. See also [the decision](../../decisions/bounded-handshakes.md).
