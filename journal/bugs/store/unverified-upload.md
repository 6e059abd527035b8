# One flipped bit in a writer corrupted every copy of an object

**Found by** a tester of the core, first with random flips under load and then with a chosen one.

**How it showed.** A job was accepted and then failed with `DATA_LOSS` on every replica. Submitting the intact batch again returned the failed job.

**Cause.** The stores trust a write's digest. Only a worker hashed its bytes again after the write; a gateway, the archiver, a restore and a decommissioning did not.

**Fix.** `ObjectStore` hashes the content again once the stores have confirmed it, for every caller, and returns `UNAVAILABLE` for a mismatch. The repeated write has the same digest, and so replaces the corrupt copies.
Verifying in the stores would also have covered a store that forwards an input, but costs three hashes instead of one, on the role with the fewest cores.

**Test.** `AWriteWhoseBytesHaveLostTheirDigestIsNotConfirmed`.

**Cost.** One more SHA-256 of each stored input, key and record. Results had it already, and a job that runs from the gateway's memory stores no input.

## Further cases

**Found by** a tester of the fix.

- The archiver and the gateway's study handler held verified bytes across a wait, and hashed them only afterwards. A flip then changed a cancelled job to `failed`, or corrupted a confirmed contribution. Both now take the digest when
  they verify. An archived record without an outcome, which crashed each coordinator that read it, is `DATA_LOSS`.
- My assumption that a repeated write repairs the copies was wrong for a study's definition: its writer reads the name first, and a listing cannot pass a name without an intact copy, so every backup failed. Stores now verify the objects
  that a listing includes, of up to 16 KiB, before they write them. `AStoreRefusesAListedObjectThatHasLostItsDigest` covers that; the two windows have only the tester's scripts.

**Remains, from reading.** A key's digest is taken just after its validation, not before. A flip in the store that forwards an input reaches both of its copies. The job is then reported as failed.
