# A new leader parsed each manifest twice per plan

**Found by** a tester of the limits, in `thousand` at 576,000 jobs a minute. It is not in the list of known bugs.

**How it showed.** The term started after 1.7 to 1.9 s, and all workers attached in 0.1 s. Another 0.7 to 1.5 s passed until the first result, so two of six gaps exceeded 3 s.

**Cause.** The new scheduler knows no plan, and binds those of all waiting jobs before it sends a task. It created the tenant's `plan::Keyset` once for each plan's admission, and again for its cuts.

**Fix.** `PlanRegistry` keeps each tenant's latest keyset, and reuses it if the serialized manifest is equal.

The capacity simulator ran that load with one takeover under `perf`. These are the scheduler's CPU times around it, from one run each on a busy machine. The simulated latencies were equal.

| | Attachments | Admissions | Starting the jobs | Of those, creating keysets |
|---|---|---|---|---|
| Before | 61 ms | 325 ms | 500 ms | 365 ms |
| After | 56 ms | 106 ms | 322 ms | 74 ms |

**What remains.** This explains up to 0.9 s and removes about 0.4 s. The simulator omits that every other shard sends its plans again, each with a copy of the manifest, and that was not measured.
The gap was not measured again on separate machines. Binding a few plans per `Advance` would end it sooner, but not the backlog, and was not built.

**Test.** None fails without it, since only the time changes.
