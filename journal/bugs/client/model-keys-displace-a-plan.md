# The keys of a catalog model left a registered circuit without a plan

**Found by** an independent test of the job path, in one of two tenants with eight circuits and two subscriptions each, under `auto`.

**How it showed.** `keys generate` succeeded and skipped nothing, but every job of a 32 x 32 sigmoid layer failed with `MISSING_KEY`.
Without the subscriptions, the same circuits ran. Four circuits and one model suffice.

**Cause.** A circuit may be served by a plan that adapts to other circuits' keys. That search is greedy, so further keys can lead it
to a dead end. `SelectKeys` therefore [ends with a check](generated-keys-miss-a-batch-class.md) against the final keys. But the
models' keys are selected afterwards, by a gateway and one model at a time, and nothing was checked again.

**Fix.** The client alternates between the models' selection and that check, now `SelectMissingKeys`, until the keys stop growing.
Repeating all of `SelectKeys` would also work, but compiles every circuit's unrestricted plans again. A search that is monotonic in
the keys would remove the cause, and was not tried.

**Cost.** If a model adds keys, the tenant's circuits are compiled once more. So are the models, unless there is only one.

**Leased versions** had the same fault, which [a review](../../decisions/review-real-ring-and-networks.md#findings) reproduced and fixed.

**Test.** `test_the_keys_of_a_model_leave_a_plan_for_the_tenants_own_circuits`.
