# L2: after the upgrade, etcd accepted a revoked coordinator's renewed certificate

**Found by** a tester, who compared `revoke-node` of both releases.

**How it showed.** b65e0cf8 renewed the certificates, and the directory came back from a copy before that. With b65e0cf8, `revoke-node` of a coordinator then put the
renewed serial number into etcd's list. After an upgrade it did not. Homes would likewise have accepted a gateway's.

**Cause.** etcd and the homes read only serial numbers. [The ledger](../../decisions/ledger.md#nodes) accepted that limit, because it seemed to need a total loss.
But the coordinators of b65e0cf8 recorded no node certificate, so one old directory sufficed for any certificate of that release.

**Fix.** A node's first bulk revocation also names the serial numbers that b65e0cf8 may have derived for it: its first two unrevoked blocks, 32 entries for each
authority of that release. They can no longer recur, since that release issues nothing after the upgrade.

**What remained** was a random serial number that no copy of the ledger has. [Name constraints](etcd-accepts-unlisted-certificate.md) ended that.

**Test.** `LifecycleTest.test_a_revocation_names_the_renewals_that_the_directory_lacks` on the archives of b65e0cf8.
