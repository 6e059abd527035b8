# Concurrent commands lost revocations, and skipped a stage of a rotation

**Found by** an independent test of the operator's tools.

**How it showed.** Three parallel `revoke-node` commands each reported "Revoked", and the list had one serial number. Of
two overlapping `rotate-authority` commands, one completed the rotation while a hospital still had its old certificate.

**Cause.** Both commands read a file of `authority/`, waited, and replaced it. Only `cluster up` took a lock.

**Fix.** `rotate-authority`, `revoke-node`, `protect-authority`, `renew-certificates`, `configure`, `replace-store` and
`up` hold `DIR/lock` exclusively. The commands that issue a tenant's certificate share it, so that a rotation cannot
miss one from the old authority. A `rotate-authority` that waited while its rotation was completed does not begin
another.

**Cost.** These commands wait for each other, during a local rotation for about half a minute.

**Tests.** `CommandTest.ParallelRevocationsAreAllListed` and
`AuthorityCommandsTest.OverlappingRotationsWaitForTheTenants`.

## `cluster up` waited for a `replace-store` that waited for it

**Found by** an independent test of the tenancy's and worker's fixes.

**How it showed.** A second store crashed during `replace-store`. `cluster up` started nothing for three minutes, until
the replacement had failed.

**Cause.** `replace-store` held the lock while it waited for its store to serve, which needs both peers.

**Fix.** It releases the lock once the erased store has started. Until that store serves, the replacement of a peer is
refused, where it had waited.

**Test.** `StoreReplacementTest.UpRestartsThePeerThatAReplacementWaitsFor`.
