# Review of the job stream, idempotency keys and shards

Model-reviewed, by a model that wrote none of this code. It covers the changes since 31af7d3, mostly by reading. It found
no sequence that gives a wrong answer, loses or resurrects a result, mixes generations, crosses tenants or hangs.

## Changed fault tests

| Test | Verdict |
|---|---|
| `CorruptionTest.DamageOnEveryMemberIsReported` pauses the supervisors | Justified. A repair of the first member made the test's premise false. The assertion is the same, and two other tests cover repair by running supervisors |
| `EveryJobSucceedsDespiteFaultsAndNothingLeaks` raises `max_backlog_s` and waits for prefetches | Justified. P5 permits the refusal, and every job must still succeed. The wait ends with `drain_s`, so a prefetch that never ends still counts as a leak |
| `MetadataRecoveryNeedsAnAcknowledgment` does not wait for "recovering" | Stricter: the wait hid a wrong refusal |
| The quick search of `spare_store` had one faulty node | **Weaker, so the earlier bounds are back.** It visited 0.18 million states instead of 9.7 million, and missed the planted `MEMBERSHIP_NOT_STORED`, which a search with both survivors faulty finds. It takes 133 s on a loaded machine instead of 4 s |
| The quick search of `spare_member` (new) had one node with a bad disk | It found 8 of the 9 planted mistakes, but not `SERVING_WITHOUT_NAMES`. With two such nodes it finds that too, in 376,000 states and 11 s |

The bounds of `tenant_move` were not tried against its planted mistakes.

## Defects

Both tests failed before their fixes.

- **Deleting a failed job hid its successor.** An idempotency key's search stopped at the first deleted job, so it gave
  `DELETED` and advised a new key although a later job of the key had succeeded. Retention causes this too. The search
  now continues, and gives `DELETED` only if the key's last job is the deleted one.
- **Retries under overload never slowed down.** The service's hint replaced the exponential backoff, and the scheduler's
  hint follows the workers' backlog, so it can stay at its minimum of 0.1 s when the coordinator's loop is the limit. A
  request now also waits a quarter of the time since its first refusal, up to 5 s. Against a scripted gateway with a hint
  of 1 ms, one second has at most 31 attempts instead of 445. The cost: a request that has been refused for long may
  notice free capacity late, by up to 38% of its wait or 7.5 s, and newer requests retry more often than it does.

## The saturated coordinator

On separate machines, one shard that can complete about 105,000 jobs a minute was offered 130,000 and completed 45,000.
Clients got 1.1 million refusals for 170,000 jobs in 85 s. The fixed retry delay is one cause that the code shows. **That
run has not been repeated**, so the fix's effect on it is unknown. These remain:

- Nothing refuses work because the loop is busy. Each refusal by the scheduler costs that loop a request.
- After a refusal, clients ask for admission before each payload. A job then costs the loop three requests instead of
  two, and the extra one is a unary call at the gateway.
- A job that was admitted once sends its payload with every retry, by design. On a job stream, a gateway can refuse it
  only after receiving it.
- The client's pause needs 8 refusals in 100 ms, which a load that is spread over many tenants may not reach.

A gateway could remember a tenant's refusal until its hint expires, and repeat it without asking the coordinator.

## Not read

- `src/client`: the scorer, labels, preprocessing, key selection and rotation, secret files and backups, public keys.
- `src/coordinator`: the dispatcher, `term.cc`, reachability, `input_tracker.cc`, the second half of `takeover.cc`.
- `src/gateway`: the handlers of circuits, keys, the catalog and the audit log.
- `src/metadata`: all but `roster.cc` and `supervisor.cc`.
- The Python bindings, and most of the Promela models' text.
