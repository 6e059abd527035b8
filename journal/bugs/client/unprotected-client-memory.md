# A flipped bit in the client's parsing, row labels or key generation is not detected (K13)

**Found by** a review of the journal, by reading (promise P1).

**Cause.** The client [encrypts and decrypts twice](../../decisions/client-hardware-faults.md#not-covered), but parses a table, holds its labels, queues a scorer's records and generates evaluation keys once.

**Fix.**

| Data | Protection |
|---|---|
| The command line's parsing | A second, concurrent pass over regular files must give the same CRC-32C of identifiers, values and row indexes |
| Parsed records and labels in a spool | Its block in memory has a CRC-32C, which is taken from the appended bytes. The others have AES-GCM tags |
| Labels in memory | A CRC-32C, which is verified when they are bound, saved or returned |
| An evaluation key | `CheckKey` already computed it again, but from the same secret and tables. Those are now verified after each key |

The worker's part is [fixed](../worker/faults-without-lasting-probation.md) too.

**Tests.** `KeyFlipTest`, `ParsingFlipTest` and `LabelFlipTest` flip one bit of a buffer at a random allocation. Of 150 flips, 5 gave a wrong key and 23 a wrong label before the fix. Parsing needs more flips than
the default to show it: 3 of 1,500 were wrong with an earlier version of its file. None is wrong now.

**Cost.** `encrypt` of 50,000 rows of 20 numbers took 0.46 to 0.51 s of CPU time instead of 0.37 to 0.39, and `keys generate` of a logistic model 0.21 to 0.33 s instead of 0.22 to 0.25; three alternating runs on a busy machine.
The second pass holds its own state of the check for summary rows. A file that changes while it is read is refused.

## Pipes, tables and the scorer's queue

| Data | Protection |
|---|---|
| A pipe | Each `read` is copied at once for a second parser, which follows the first record by record. The checksums are compared as for files |
| A table of Python or of the C++ library | It is converted twice. Every pass over the matrix, including that of a retry, verifies the checksum of the other conversion |
| A scorer's record | It has a CRC-32C from its arrival. A result is returned only if the job's row at the call's index still has it, which also covers that index |
| A scorer's result | Each row has a CRC-32C from its decryption until its caller takes it |

Spooling the pipe and parsing it twice was rejected: it needs a temporary file as large as the input, and reads all of an invalid input before it refuses it.

**Tests.** `ParsingFlipTest.NoWrongRecordOrLabelIsReadFromStandardInput` replaces the expected failure. `ScorerTest.ARecordThatChangesInTheQueueGetsNoScore` and the last two tests of `test_caller_memory.py` flip a chosen bit.

**Cost.** CPU time for 20 columns on a busy machine: Python converts one record in 0.43 ms instead of 0.28, or 0.52 instead of 0.31 from a data frame, and 50,000 in 5.6 ms instead of 1.7. That time holds the GIL.
`encrypt` of 50,000 rows from a pipe took 0.52 to 0.60 s instead of 0.47 to 0.50.
A pipe's copy stays in memory until the second parser needs it: one block, or a whole run of rows that are no records. A float64 array that its owner changes before its encryption has ended now fails the call.

A tester measured the CPU time of whole calls, in three alternating runs at a load average of 119 to 166:

| Case | Before | After |
|---|---|---|
| A scorer with 1 caller, per call | 3.74 to 3.84 ms | 3.85 to 4.54 ms |
| A scorer with 64 callers, per call | 0.35 to 0.43 ms | 0.45 to 0.50 ms |
| A data frame of a million rows | 2.19 to 2.53 s | 2.49 to 3.05 s |
| 100,000 dicts | 1.24 to 1.46 s | 2.01 to 2.63 s |

**Not covered.** The caller's own records, and what a call has returned. That includes the copy of a data frame's index that a Python result will carry.
