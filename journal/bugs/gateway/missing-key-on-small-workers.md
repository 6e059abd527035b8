# No job of a formula ran on small workers

**Found by** a replay of [clinics' traces](../../decisions/shared-memory-budget.md), and repeated on 0.5.0. With `--key-budget 320MB` and the default workspace, CKD-EPI failed with `MISSING_KEY`, whatever the batch. With `--workspace-budget 4GB` it ran.

**Cause.** The plan for large and unknown batch sizes is in columns, and needs more than those workers have. The gateway then searched for another layout, with other keys. Tenants select their keys for workers of any size,
so they lack those, and the advice to run `keys extend` selects the same keys again. A tenant could have them by chance, from its other circuits.

**Fix.** If the keys suffice for workers of any size but not for these, the gateway takes the plan for 256 records, or else for 16. Every plan accepts any batch.

**Cost.** Up to three further compilations, only where the result was a refusal. A large batch is much slower in that plan: 30,000 records take about 1,000 ciphertexts instead of 2.

**Test.** `CompilationTest.ALargeBatchKeepsItsTenantsKeysOnWorkersThatAreTooSmallForItsPlan`, which failed without the fix for a batch class of 1,024, and now asks for the unknown size. The trace then ran, with all 692 results verified.
