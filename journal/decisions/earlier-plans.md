# Plans that 0.5.0 compiled wrongly

**Problem.** The wrong plans of F1 to F5 outlive their fix. Stores hold them, a gateway finds them by their compilation record, clients cache them, batch files name them by digest, and a gateway of 0.5.0 makes more during a
rolling upgrade. Their results must still open.

| Option | Outcome |
|---|---|
| Delete them at the upgrade | Earlier results need their plans |
| Refuse every plan of an earlier release | Every encrypted batch would be lost, and a rolling upgrade would fail jobs |
| Compile again, and accept equal bytes | The keys and the workspace of that compilation are unknown. Of 547 correct plans with a link or a resolution, 164 have other bytes now |
| **Check each such plan against its circuit when a new job names it** | Chosen |

Every affected plan has a link or an input's resolution. This release marks its own such plans with `is_compared_with_circuit`, which 0.5.0 ignores; all others keep their digests. The compilation records have a new
revision in their names. When a gateway loads an unmarked plan for a new job, its compiler process refuses it with `PLAN_MISMATCH` if

- an output has a link in place of the client's softmax,
- a divisor has a clamp,
- a threshold is within 2e-12 of the terms' magnitude, or of 1, from a value that it does not equal, or a constant before a comparison is that small,
- it has a comparison with rounding errors, and this release refuses the circuit, or
- its circuit is no longer stored.

The gateway remembers the outcome. The third rule also refuses some plans that are right, whose batches must be encrypted again.

A client makes the same check when a gateway of 0.5.0 serves it an unmarked plan for a new job. That leaves only clients of 0.5.0, earlier batch files and catalog models unprotected, and only while they reach such a gateway.

**Measurements.** Of the plans that 0.5.0 gave for 835 [random and example circuits](plan-comparison.md#measurements), it refuses two, which have F1, and it refuses all 13 from the bugs' reports.
`compatibility.WrongPlansAreRefused` opens an archive of 0.5.0 with three wrong and four right circuits: all results open, only the right batches run, and new jobs are right. It fails with 0.5.0's programs. It also found that
the first version's successful check gave an empty response, which the gateway takes for a crash.

**Existing keys must serve the new plans.** The first version moved every threshold that is at a value, which changed the keys of 5 of 835 plans. Moving them only where the analysis in doubles fails left 3. Those
had become cheaper, as `flag > 0` was now seen to be linear, and one such circuit got `MISSING_KEY` with the keys that 0.5.0 had selected. The slope of a function's affine form is therefore estimated as before, which leaves 0.

**Costs.** The first job of an unmarked plan on each gateway waits for one compiler process, and at worst for two compilations. If a restore has lost a plan with a link or a resolution, its batches must be encrypted
again, because no circuit compiles to its digest any more. A job that a gateway of 0.5.0 has accepted runs as before.
