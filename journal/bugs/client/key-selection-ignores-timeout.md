# Key generation ignored its timeout while it selected keys

**Found by** an independent test of the clients.

**How it showed.** With 10 registered networks, `GenerateKeys` ended 139 s after its deadline, and as late after a stop
request or `Close`.

**Cause.** `compiler::SelectKeys` compiles each circuit for each batch class, and had no way to be interrupted.

**Fix.** It takes an interruption check, which the client feeds from its call context. The work budget polls it every
10 million work units, and a failure exhausts the budget, which every search already obeys. `CompilePlan` then returns
the check's error instead of a plan or a refusal.

**Cost.** An addition and a comparison per charge of the budget. Plans are unchanged.

**Tests.** `test_generate_keys_stops_compiling_at_its_timeout`, `SelectKeys.EndsWithTheErrorOfItsInterruptionCheck` and
`WorkBudget.StaysExhaustedAfterAnInterruption`.
