# `count_records` of a batch statistic was 1

**Found by** an independent test of the clients.

**How it showed.** With `total = x.sum_records()`, `total / total.count_records()` gave 331.73 instead of 8.29 for 40 records. The manual
defines the count as that of the batch. The reference evaluator agreed with the plan, so `--check` passed.

**Cause.** Both counted the rows of the operand, and a statistic has one row.

**Fix.** The parser replaces such an operand with the nearest value per record from which it is computed.

**Cost.** A registered circuit with such a node gives the right count from now on, under the same digest. An independent test of the fix showed
that it first needs `keys extend`. A batch that was encrypted before, or an idempotency key that has a job, still gives 1. The changelog has both steps.

**Test.** `EvaluateCircuit.CountsTheRecordsBehindAStatistic`.
