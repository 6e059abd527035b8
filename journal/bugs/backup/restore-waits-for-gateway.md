# A restore waited for a gateway that it had not started

**Found by** one failure of `RestoreTest` on a loaded machine.

**How it showed.** A repeated `cluster restore` failed after 180 s with "coordinator-1 is recovering (no gateway is attached)".

**Cause.** The restore waited until every coordinator reported `serving`, while the gateways must be stopped. A leader
reports that only for its first 2.5 s, which a restore usually hit. With nodes that stay running between two attempts, as
on several hosts, it could not.

**Fix.** The restore waits until every shard's leader answers a call.

**Cost.** None.

**Test.** `RestoreCommandsTest.ARepeatedRestoreDoesNotWaitForAGateway`.
