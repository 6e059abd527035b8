# A study's listing failed beside a full successor (a regression of K1's fix)

**Found by** a tester of the fixes.

**How it showed.** A decommissioning was killed after the seal, and the successor's disks filled. `study list` gave `DISK_FULL` for every consortium whose messages were not copied yet. 0.5.0 listed them.

**Cause.** [The fix of K1](listed-message-vanishes.md) made a listing write to the successor what only the sealed group has, and fail if it could not.

**Fix.** The listing succeeds if the successor is full. It still tries each copy. An unfinished decommissioning copies the message later, because any quorum of the sealed group has a listed one.

**Test.** `SuccessionTest.AListingNeedsNoSpaceInTheSuccessor` failed without the fix.

**Remains.** K1's second case returns if the successor fills after the copy has succeeded, and a message gets its second copy and is listed between the command's last scan and its commit, which follow each other directly.
The listing cannot tell that message from one that is not copied yet, since a store does not record whether a copy preceded the seal. Failing both is this bug.
`SuccessionTest.KnownIssueAListedObjectThatTheCopyHasMissedVanishesIfTheSuccessorIsFull` shows it.
