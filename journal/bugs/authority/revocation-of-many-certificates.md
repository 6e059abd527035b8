# SEC-8: `tenant revoke --all` of 8,192 certificates revoked none, and stopped the shard

**Found by** an independent test of tenancy.

**How it showed.** The command failed after 30 s, each of its attempts ended the leader's term, and the certificates
kept working.

**Cause.** The registry made one commit with an audit event for each certificate. A commit above 8,192 mutations closes
the session.

**Fix.** The registry commits at most 4,096 revocations at a time, each with its event. It refuses, before any change, a
request that would give a tenant more than 200,000 revoked certificates, which keeps the record within a commit's 8 MiB.
The registry and the gateways look serial numbers up in a hash set.

**Cost.** A large revocation is not atomic; repeating the command completes it. A tenant at the limit can only be
deleted.

**Test.** `RevocationTest.MoreCertificatesThanOneCommitHoldsAreRevokedInOneTerm`.
