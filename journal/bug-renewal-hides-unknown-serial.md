# After a renewal, `revoke-node` misses an earlier release's certificate that only its host has

**Found by** an independent test of recovery. **It is open,** and no fix has been tried.

**How it shows.** The node is down, and the directory lacks its `identity.pem`. After `renew-certificates`, or the node's removal from the
topology, `revoke-node` succeeds and the node can still serve.

**Cause,** from reading. Any identity file, even one that was never deployed, counts as knowledge of the current serial number.

**Test.** `AuthorityCommandsTest.KnownIssueARenewalDoesNotHideAnUnknownSerial`.
