# `rotate-authority` never left `trusting` if a node's identity was only on its host

**Found by** an independent test of the certificate fixes.

**How it showed.** Every such node stayed pending after it had the new files, so the old authority stayed trusted.

**Cause.** `IsCurrent` compared the node's serial number with that of the missing file. The `pending_nodes` of `revoke-node` had the same fault.

**Fix.** Without the file, any unrevoked serial number is current. In the stage `renewing_nodes`, it must be derived from the new authority.

**Rejected.** Skipping the comparison in every stage. If a new identity had left the directory without reaching its node, the rotation would
retire the authority of that node's certificate.

**Cost.** None.

**Test.** `AuthorityCommandsTest.ARotationCompletesIfTheIdentitiesAreOnlyOnTheHosts`, which fails without the fix.
