# `tenant list` showed the certificates of a lost authority as valid

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of recovery, as a regression of [the rotation's fix](rotation-omits-later-certificates.md).

**How it showed.** After the procedure for a lost cluster directory, a tenant had a listed certificate that no gateway accepted.

**Cause.** Every serial number of the tenant's record counted if the directory lacked it. The record does not name the issuer.

**Fix.** [Serial numbers contain their time](../backup/restored-certificate-not-revocable.md), an authority's too. One that precedes every
trusted authority does not count, in the listing or in a rotation.

**Cost.** One file read for a tenant with such numbers.

**Test.** `AuthorityCommandsTest.TheCertificatesOfALostAuthorityAreNotListed`, which fails without the fix.
