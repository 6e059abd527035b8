# A study's listing failed beside a full successor (a regression of K1's fix)

**Found by** a tester of the fixes.

**How it showed.** A decommissioning was killed after the seal, and the successor's disks filled. `study list` gave `DISK_FULL` for every consortium whose messages were not copied yet. 0.5.0 listed them.

**Cause.** [The fix of K1](listed-message-vanishes.md) made a listing write to the successor what only the sealed group has, and fail if it could not.

**Fix.** The listing succeeds if the successor is full. It still tries each copy. An unfinished decommissioning copies the message later, because any quorum of the sealed group has a listed one.

**Test.** `SuccessionTest.AListingNeedsNoSpaceInTheSuccessor` failed without the fix.

## The successor fills after the copy (the rest of K1)

A message could get its second copy and be listed between the command's last scan and its commit. If the successor had filled by then, it vanished. The listing could not tell it from a message that was not copied yet.

**Fix.** Between its first and its last pass, the command leaves a tombstone in the successor, which needs no space. A listing whose copy is refused then reads that name. If it has no tombstone, the last pass starts after the listing, and finds the message.
Otherwise the listing fails with `DISK_FULL`, which only a message that the whole first pass has missed can cause.

A further step in the group's membership would say the same, but stores of 0.5.0 would have to adopt it. A pass after the commit would bring the message back only once the successor has space.

**Cost.** One tombstone per decommissioning, and one scan per refused copy. The command of 0.5.0 leaves no tombstone.

**Test.** `SuccessionTest.AnObjectThatNoPassWillCopyIsNotListedBesideAFullSuccessor` replaces the expected failure, in which the listing returned the object.
