# After a renewal, `revoke-node` missed an earlier release's certificate that only its host had

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of recovery.

**How it showed.** The node was down, and the directory lacked its `identity.pem`. After `renew-certificates`, `configure` or the node's
removal from the topology, `revoke-node` succeeded and the node could still serve.

**Cause.** Any identity file, even one that was never deployed, counted as knowledge of the current serial number. So did the absence of
the node from the topology.

**Fix.** Under an earlier release's authority, each command that collects revocation lists saves an unknown serial number from a running
node's TLS handshake as `issued/NODE/SERIAL.presented`, and a revocation includes it. If a certificate that the directory has never seen is
replaced or removed, `issued/NODE/unknown-serial` records that. `revoke-node` then revokes what it knows and fails, until the directory
gets a further random serial number of that node or the authority is retired. The same file lets it revoke the derived serial numbers of a
removed node whose identity was only on its host, which gave `NOT_FOUND`.

**Rejected.** Accepting a derived serial number in a later handshake: the node may run on a replacement host, while the stolen one has the
old certificate. Revoking the number in a node's status: a compromised node could name another's.

**Cost.** One handshake per unknown certificate. A node that was added after the upgrade, and was down when its moved identity was replaced,
gets the same error although its certificates are revoked.

**Tests.** `AuthorityCommandsTest.ARenewalDoesNotHideAnUnknownSerial`, `AReplacementHostDoesNotHideAnUnknownSerial`,
`ARemovalDoesNotHideAnUnknownSerial`, `ARenewalRecordsTheRandomSerialOfARunningNode` and
`ARemovedNodeWhoseIdentityWasMovedToItsHostCanBeRevoked`. Each fails without the fix.
