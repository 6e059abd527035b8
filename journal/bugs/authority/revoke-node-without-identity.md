# `revoke-node` failed for a node whose identity had been moved to its host

**Found by** reading.

**How it showed.** Without `nodes/NAME/identity.pem`, `cluster revoke-node` aborted and revoked nothing.

**Cause.** It took a node without a recorded certificate for an unknown one, and returned the status of a successful lookup as its error.

**Fix.** A node of the topology needs no recorded certificate, because its serial numbers are derived. An authority of an earlier
release may have issued a random one, so the command then needs a response from the node, or gives `FAILED_PRECONDITION`.

**Cost.** None.

**Test.** `AuthorityCommandsTest.ANodeWhoseIdentityWasMovedToItsHostCanBeRevoked`, which fails without the fix.

An independent test of the fix found that any replaced certificate in the directory skipped the check, so the command succeeded while the
current one stayed valid. It now revokes what it knows, issues no new identity and fails. `ARevocationFailsIfTheCurrentSerialMayBeRandom` fails
without that.
