# A certificate of the retired authority kept working on its open connections

**Found by** an independent test of the operator's tools.

**How it showed.** A worker that had left the topology still ran jobs 20 s after a complete rotation.

**Cause.** An open session was checked again only against the revocation list.

**Fix.** A node notes each authority that leaves its `authority.pem`. Its sessions end, and its gRPC calls are refused,
if the peer's certificate is from one of those. An authority that returns to the file is accepted again. Metadata nodes
restart in that stage anyway. The operator's client reconnects once when it is refused, and so presents its new
certificate.

**Rejected.** Revoking the recorded serial numbers would miss certificates from before the upgrade, and those that the
thief of the authority's key has issued.

**Cost.** Links that are older than the nodes' renewal reconnect once in the last stage. Jobs are retried across that.

**Test.** `AuthorityCommandsTest.ARetiredAuthorityLosesItsOpenConnections`.
