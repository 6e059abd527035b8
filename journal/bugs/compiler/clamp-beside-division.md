# F5: a clamped count beside a subgroup's mean crashed the compiler

**Found by** a tester of wrong answers, with random statistics.

**How it showed.** With the outputs `sum / maximum(count, 1)` and `round(maximum(count, 10))`, `circuit compile` ended with SIGSEGV, and so did every later `keys generate` of a tenant
that had registered the circuit.

**Cause.** Both the clamp and the division moved to the client. The division appends its divisor as an output, and `DescribeOutputClamps` read one entry of its limits for each output of
the plan, which is one too many. Whatever lay there could have become the divisor's clamp.

**Fix.** It describes only the outputs of the circuit that it rewrote. The compiler and its tests are built with `_GLIBCXX_ASSERTIONS`, in releases too, so such an index ends the
process on every heap. That needs precompiled headers of their own, because the others contain `<vector>` without the checks.

**Test.** `FinalStepsTest.AClampedCountBesideADivisionClampsNoDivisor`, which ends with SIGSEGV on 0.5.0.

**Cost.** [The comparison's entry](../../decisions/plan-comparison.md) has the compile times with the checks.
