# With an old copy of the cluster directory, revocations and deletions missed their target

**Found by** an independent test of the operator's tools.

**How it showed.** `tenant revoke --all` left a later certificate working, and `tenant delete` left the second tenant of
its name. Both exited with 0.

**Cause.** Serial numbers and tenant identifiers came only from the directory.

**Fix.** A command whose tenant is not active first records the deletions that only the cluster knows. The tenant's record
keeps its 256 latest serial numbers, which a revocation adds to the directory's.

**Limit.** A copy that lacks more than 256 certificates of one tenant still misses the earlier ones.

**Cost.** Up to 9 kB in a tenant's record, and one more call per command.

**Test.** `RestoreTest.AnOldClusterDirectoryRemovesTheCurrentTenantsAndCertificates`.
