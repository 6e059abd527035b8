# A delayed attempt of a change undid a later one

**Found by** an independent test of the core, from a lead of an earlier reading.

**How it showed.** With 3 s of delay to one gateway, `register_circuit(v2)` failed over and returned, and
`register_circuit(v3)` returned. The first attempt then committed, and the name gave v2's values. It also revived a
deleted circuit.

**Cause.** These calls were idempotent only if nothing else changed between their attempts.

**Fix.** The client gives each registration, subscription, deletion, publication, withdrawal and update of settings a
random `request_id`. The tenant's record remembers the last 1,024, and a repeated one changes nothing. The gateway checks
it before it stores the version, because a stored version counts as existing.

**Failed attempt.** That alone did not stop a call that had timed out, as an independent test of the fix showed: its
identifier was never applied. So a registration, subscription or deletion also carries the `circuit_revision` that its
client read first, and is refused if its name has changed since. A client that still waits repeats it. The record keeps
revisions by a hash of the name, so deleted names need no space, and different names rarely conflict. Operators'
commands [got the same fence later](../authority/abandoned-operator-command.md).

**Cost.** One more call for each change of a circuit. Up to 8 kB in a tenant's record, and one commit of it for a change that finds nothing to do. Five requests have
a new optional field. A client that leaves it out, such as 0.3.0, has the old behaviour.

**Tests.** `CircuitVersionsTest.AnAbandonedCallThatArrivesLateUndoesNoLaterChange`,
`CircuitVersionsTest.ADelayedAttemptOfACircuitChangeUndoesNoLaterOne` and
`ADelayedAttemptOfACatalogChangeUndoesNoLaterOne`, and `AdmissionTest.ADelayedAttemptOfAnUpdateUndoesNoLaterOne`.
