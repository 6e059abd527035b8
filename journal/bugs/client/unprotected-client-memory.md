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

**Remains.** A pipe can be read only once. Python converts a table once, and the scorer's queue has no checksum. Nothing can cover the caller's own copy of the records, or rows after they are returned.
`ParsingFlipTest.KnownIssueStandardInputIsParsedOnce` shows the first.
