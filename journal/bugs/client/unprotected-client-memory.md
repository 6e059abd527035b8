# A flipped bit in the client's parsing, row labels or key generation is not detected (K13)

**Found by** a review of the journal, by reading (promise P1).

**Cause.** The client [encrypts and decrypts twice](../../decisions/client-hardware-faults.md#not-covered), but parses a table, holds its labels, queues a scorer's records and generates evaluation keys once.

**Open.** No fix was tried. Checksums could cover the labels and the queue, but not the caller's own copy of the records. The worker's part is [fixed](../worker/faults-without-lasting-probation.md).

**Test.** None. `client_faults_test` flips bits only during encryption and decryption.
