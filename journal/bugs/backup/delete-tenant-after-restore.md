# SEC-4: after a restore, `tenant delete` reported success without deleting

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of the operator's tools.

**How it showed.** The second tenant of a name was newer than the backup. Its deletion succeeded without effect, and its
certificate then deleted a result of the third tenant.

**Cause.** `NOT_FOUND` for `clinic~2` was taken for a repeated deletion of `clinic`.

**Fix.** If the directory has certificates of the missing tenant, the deletion creates its record in the deleted state.
`tenant revoke`, which failed for such a tenant, records the revocation, and a later `tenant create` starts with it.

**Cost.** Three fields of `CreateTenantRequest`.

**Test.** `RestoreTest.ATenantThatIsNewerThanTheBackupCanBeDeletedRevokedOrCreatedAgain`.

## A tenant that follows the directory's backup too

**Found by** a later test of the operator's tools. The directory then had no certificate, so the same happened after a total loss.

**Fix.** A deletion that appears to be a repetition records a [revocation bound](restored-certificate-not-revocable.md) for the
name's next identifier, and that tenant starts with it.

**Rejected.** Deleting the next identifier. After a mere repetition, restoring a newer backup would erase that tenant's data.

**Cost.** One empty file for each repeated deletion.

**Test.** `AuthorityCommandsTest.ADeletionRefusesATenantThatFollowsBothBackups`, which fails without the fix.

## A second lost tenant of the name

**Found by** reading. The bound covered only the next identifier, so the certificates of a lost `NAME~3` reached the later `NAME~3`.

**Fix.** The deletion also writes its bound as `before-UNIX_MS.inherited`, and every later tenant of the name is created with the latest such
bound. An existing tenant, such as one of a newer backup, does not get it.

**Rejected.** A bound after every deletion, or inheriting that of `tenant revoke --all`. An operator who repeats those lost commands
and then creates the lost successor again would lock out that hospital.

**Cost.** One more empty file for each repeated deletion.

**Test.** `AuthorityCommandsTest.ADeletionRefusesASecondLostTenantOfItsName`, which fails without the fix.

## The lost first tenant of a name

**Found by** an independent test of the previous fix. Without an earlier deletion of the name, the command gave `NOT_FOUND` and recorded
no bound, so the lost home read and deleted the jobs of the next tenant of that name.

**Fix.** The command still gives `NOT_FOUND`, because the name may be mistyped, but writes the `.inherited` file. That bound now also applies
to the creation of its own identifier.

**Rejected.** Writing the `.revoked` file too. Restoring a newer backup would then lock out a tenant whose deletion had failed.

**Cost.** One directory with an empty file for a mistyped name.

**Tests.** `AuthorityCommandsTest.ADeletionRefusesTheLostFirstTenantOfItsName`, which fails without the fix, and
`AFailedDeletionDoesNotRevokeATenantOfANewerBackup`.

## Open: a lost certificate with a future time

The bound misses a certificate whose issuer's clock was ahead, and no state shows that one exists. Creating the later tenant with an
[epoch](../authority/revoke-all-below-earlier-bound.md) would refuse it. After another total loss, however, a copy of the directory with another epoch
would refuse that tenant's valid certificates. `tenant revoke --all` after the creation refuses the lost one.
`AuthorityCommandsTest.KnownIssueADeletionRefusesALostCertificateWithAFutureTime` shows both facts.
