# WRONG-8: a deleted circuit version ran again once its name was reused

**Found by** independent tests of the stores and of tenancy.

**How it showed.** A faulty `dose` was deleted and a corrected one registered. A batch that had been encrypted before
was accepted, and returned the deleted version's value.

**Cause.** Admission checked the circuit's name, and plans outlive their circuit so that results stay readable.

**Fix.** `CircuitVersions` checks the plan's `circuit_digest` at admission, at each renewal and at acceptance. Registered
and pending versions and earlier subscriptions are in the tenant's record. Any other version exists while its object is
in the stores and not being deleted; that answer is cached until the tenant's next deletion. The coordinator also deletes
the versions that it has stored since a deletion listed them.

**Failed attempt.** Raising `circuit_revision` for each stored version let one client that ran unregistered versions block
every deletion, as an independent test of the fix found.

**Rejected.** A list of deleted digests in the record would grow without bound, and would lack the deletions that
existing clusters have already made.

**Cost.** A job of a replaced version needs one store listing per term and deletion. Jobs of registered versions need
nothing. `TenantRecord` has the new field `subscribed_models`. In an existing cluster, a batch of a subscription that was
replaced before the upgrade must be encrypted again if the tenant has ever deleted a circuit.

**Tests.** `AdmissionTest.AVersionThatIsStoredDuringADeletionNeitherDelaysNorOutlivesIt`,
`CircuitVersionsTest.ADeletedVersionRunsOnlyAfterItIsRegisteredAgain` and
`AnEarlierSubscriptionRunsUntilItsNameIsDeleted`.
