# The fault check

The question is whether the promises hold while machines fail under load. The tests in
`tests/cluster` each try one failure on a quiet cluster and were written with the servers. This check
was written from the promises, the manuals and the public headers. Server source was read only to
write the broken builds and to diagnose results. The current method and figures are in
[docs/guarantees.md](../../docs/guarantees.md).

## Decisions

**Record first, judge later.** The load writes each call with its start and end and asserts nothing.
That lets one checker serve a local run and a run on several hosts, and lets a history be checked
again after a rule is added. A general linearizability search was not needed: a job is a write-once
register, so every rule compares a call's start with the end of the first call that saw a state.

**C++ for the load, Python for the rest.** The load needs the client library's raw calls, to tell a
refusal from a failed job, and the keyring. The injector only starts programs. It uses the standard
library alone, so the short run needs no Python environment.

**One namespace and one tmpfs per node.** With three shared hosts, as in
`tests/deployment/multi_host_test.sh`, a partition cannot separate a coordinator from its own etcd.
Packets are dropped by nftables at the receiver; a blackhole route would tell the sender at once.
Shrinking a tmpfs fills a disk in one call. The cost is that `fsync` is free and nothing unsynced is
ever lost, so a missing `fsync` shows only on real machines with power loss.

**A preloaded library instead of libfaketime.** Abseil, and so gRPC, waits with raw futex calls on
absolute wall-clock times. A library that shifts the clock but not those deadlines would make every
wait as long as the skew, and the check would report its own artifact. `clock_skew.cc` shifts both.
That was reasoned, not measured against libfaketime. It sets a fixed skew at a restart and does not
reach etcd; steps of a running machine's clock were tested on separate hosts with `date -s`.

**Faults are drawn without replacement** from the 39 pairs of role and kind, so 50 faults cover every
pair. They stay within the assumptions: corruption of a store can go unnoticed, so later destructive
faults hit the same store until it is emptied.

**The worker's limit was fixed before the first run**: idle size, both budgets and 64 MiB. The largest
resident set seen was 167 MB, against a limit of 219 MB.

## What was wrong with the check

| Mistake | How it showed | Change |
|---|---|---|
| Overwriting a worker's keys could have no effect | The build without key digests was caught in one run and missed in the next. Every job after the substitution was right, presumably because background traffic had evicted the keys, and no peer was asked | The traffic pauses for this case, which repeats until a result shows the wrong keys and a trace shows a peer transfer |
| Substituted stored keys all had a wrong header | The same miss: the header's digest rejected them before any segment was read | Every second key keeps its header |
| A corrupt store got an empty disk after 5 s | It happened in 11 cases, to stores that were still catching up, and could have hidden a store that never recovers | Removed. In 20 corruptions in a row, with no other fault, the store served again within 7 s each time |
| A run on several hosts reported P3 and P5 as kept | It measures neither | It says so |
| The first full profile saturated 8 cores | At 250 jobs/s per cluster and all three key mismatches in each, three runs took 10.4, 11.2 and 12.2 minutes | 160 jobs/s, and one mismatch per cluster. The minimum job and fault counts are unchanged |

## Findings

No run violated P1 to P5. The first three full runs (8 cores each, seeds 1, 11 and 21) had 511,859
accepted jobs and 879 faults.

They found one violation of G4, in 1 of 95 lost races between two regenerations: the loser got
`MISSING_KEY` instead of `GENERATION_CONFLICT`. The gateway confirms the upload with the coordinator
and then lists its keys in the stores; the winner's commit in between makes those keys collectable.
Nothing was lost, but the error told the user to do the wrong thing. The rule was kept: when keys
are missing, the gateway must ask the coordinator again. The race is too rare for a passing run to
confirm that fix.

One short-lived client process aborted inside gRPC 1.51 (`ref_counted.h:183 assertion failed:
prior > 0`) while the machine's load average was about 130. It had opened and closed a `Client` and a
`ClusterClient`. It was one of about 65 such processes in that run. About three minutes of opening
and closing both in up to 48 threads, also confined to two cores, and 409 short processes did not
reproduce it, so the cause is unknown. The check's client now prints a stack trace when it crashes.

A measured error reaches 0.98 of its bound. The bound includes the client's rounding of the outputs,
and rounding does reach its worst case.

A tenant whose stored keys are corrupt on all three replicas sees `KEY_MISMATCH` or `DATA_LOSS`, and
recovers by generating keys again. A worker with corrupt keys in memory keeps producing results that
the client rejects until the keys are evicted, because the service is never told.

The longest time without an accepted job in the first three full runs was 10.5 s, on saturated
machines, for a 4 s partition of a gateway together with a kill of all metadata nodes.

## Review of a changed test

`RecoveryTest.OldDiskDeniesNothingWhileTheOtherCopyIsDown` obtained its object reference with `Stat`,
whose read repair could copy the object to the replica that must lack it. It now builds the
reference itself. The test is as strict as before: its five assertions, its timeout and its final
check are unchanged, and the state that it names is now reached every time. The constructed reference
has the name, size, digest and group 0 that `Stat` returned.

## After the last fixes of 0.1.0

The full check ran again at commit 048ea5b, after both reviews and the fix of the regeneration race:
120,138 accepted jobs, 245 faults, 226,141 decryptions, and every promise kept. The run before the
reviews had 103,220 jobs and 257 faults. The seven-host run and the broken builds were not repeated.

## Release 0.2.0

The new promises came from the changelog and the manuals. The traffic, limits and seeds of 0.1.0 are
unchanged. The new tenants, cases and faults come on top, and their jobs do not count towards the
25,000 of a cluster.

| Feature | What exercises it |
|---|---|
| A job computes before its acceptance | The light load, alone for 15 random faults per cluster; two payloads under one identifier; regenerations of the same tenants; paused quorums; submissions with one store left |
| Stores answer from unsynchronized writes, use direct I/O and defer commits | The same, and power losses on separate machines |
| Tombstones merge, and the change log is trimmed | Windows of 20 s and 3 s, late batches, and a store rolled back across a merge. `DELETED` now needs a cause: a deletion, or a batch older than its window that never runs |
| Signed receipts | Receipts are held for 0.5 s on average while faults run, and submitted once altered and once as issued |
| Quotas | The result quota across a failover. The call rate and the job quota are exceeded, but the client retries, so only the jobs' promises are checked. The key and circuit quotas are left to `tests/cluster` |
| Prefetch before a generation's commit | Every draining regeneration, and a leader killed during the wait |
| Paced etcd transactions, version 2 keys, two-prime plans | Every job |

### A refused payload replaced the accepted one

The first short run with conflicting payloads had one job that failed with `NOT_FOUND`. No rule
objected, since P1 allows a job to fail; it showed only in the report's list of outcomes.

Both payloads were written under one name. Two stores took the first, which was accepted. The second
was refused with `ALREADY_EXISTS`, but the third store kept it. 60 ms later the case that empties one
disk began. Afterwards a store logged a repair of that name, and every read of the accepted digest
failed. That fits the known gap in [store-catch-up.md](store-catch-up.md): the rebuilt store copies the
refused payload, and the two outvote the last good copy. 0.1.0 names inputs in the same way.

| Fix | Cost |
|---|---|
| The digest in the name | The store client computes it after the name is chosen, so a second pass or a new interface |
| **A random suffix per upload** | A repeated upload is stored twice until the admission's range is collected |

Both submissions now return the one job. A new rule forbids a failure for lost data unless the
tenant's keys were overwritten.

### What was wrong with the new parts

| Mistake | How it showed | Change |
|---|---|---|
| The audit submitted withheld batches for the first time, in the period in which every new job must succeed | G7 violations for the two new tenants: 4 in a short run, 54 on separate machines | They are submitted before that period too. The rule is unchanged |
| Pauses under light load did not catch a build that accepts a job at its early start | The input always arrived in the end | The case with one store left |
| That case then missed the build, and after one change still in 2 of 5 runs | Its reads waited for an outcome. After that, presumably, a retry had moved the client to a gateway that lacked the plan and could not load it | Reads that do not wait, and four jobs in sequence beforehand. It caught 5 of 5 |

One safeguard has no broken build: discarding an early job when another payload is accepted. Both
submissions overlap and succeed, so either result is a right answer to a client. `tests/placement`
covers it.

### Power losses do detect a missing fsync

As a control, stores that never synchronize their index ran on the separate machines, with power
losses of all three servers. The check reported P1, P2, G1, G4 and G7, and the load could not continue.
The simulated power loss keeps direct writes, so no run would detect a missing `fdatasync` after them.

### Upgrade from 0.1.0

A one-off run, at commit 214fc69. The released programs made a cluster of two store groups with two tenants,
at `full` and `medium`. Each had two generations, finished and deleted jobs, unsubmitted batches of
both generations, and an accepted job that no worker had run. The new programs then opened it.

| Checked | Result |
|---|---|
| Job lists, key status, results of both generations | Identical |
| The accepted job and the unsubmitted batches | Ran; the older generation's batch got `STALE_GENERATION` |
| Deleted jobs | `DELETED`, also after merging and another restart |
| `keys extend`, which mixes version 1 and 2 keys, and circuits registered again | Within their bounds |
| The released client's `run` and `keys generate` against the new servers | Worked |

### Runs

| Code | Run | Accepted jobs | Faults | Result |
|---|---|---|---|---|
| 214fc69, before the fix of input names | Four hosts | 38,442 | 23 | Only the audit's own mistake above |
| With that fix | Full, on 32 loaded cores | 156,794 | 342 | Every promise kept |
| 05bb740 | Short, confined to 2 loaded cores: 9.7 minutes | 18,464 | 30 | Every promise kept |
| 05bb740 | The 12 broken builds, built without `make broken-builds` and run in parallel | | | All caught |
| c481b0b, after the last fixes | Full, on 8 cores | 180,460 | 346 | Every promise kept |
| c481b0b | Four hosts | 36,299 | 23 | Every promise that it measures kept |

`make broken-builds` itself last ran before the case with one store left existed, and caught the other
11. Between 05bb740 and c481b0b the servers changed only in the priority of the coordinator's event
loop. Unlike the seven-host run of 0.1.0, the runs on four hosts had no partitions or clock steps.
Sanitizer builds now run the short check as two tests, each with half of the cases; that split has
not been run under a sanitizer.

## Release 0.3.0

Model-checked: a model that wrote none of the servers' code took the new promises from the changelog and
the manuals. The earlier traffic, cases, limits and seeds are unchanged, and four cases with five tenants
of their own follow them.

| Feature | Gap | What exercises it now |
|---|---|---|
| Log segments and checkpoints | Most job records leave etcd within the 6 s of retention, and no case placed a failover on purpose before and after a checkpoint | Three failovers: with open jobs 8 s old and new, after the successor's checkpoint, and 13 s after their deletion |
| Compressed metadata | The search for secrets could not read it | It decompresses every Zstandard frame that states its content size, and must find the public key identifiers in those on etcd's disks |
| Cached expansions | The reported peak is the worker's own account. Uncharged expansions would add at most 24 MiB to the resident set, whose limit is 56 MB above the measured peak | One worker runs with a budget of 256 MiB and 300 MiB of seeded keys in demand, under the same formula |
| Input quota | Never reached | 66 jobs of 977 kB against a quota of 512 KiB, with paused workers and a failover. In one run 37 jobs of 514 kB were accepted before the workers resumed |
| Fair shares and back-off | 32 client threads do not fill a window of 64 | 5,000 jobs at once with two paused stores, then a failover and restarts of both gateways. Only the jobs' promises are checked, not the shares |
| Staggered prefetch | None for the promises | Every draining regeneration, and the leader killed during the wait. The pace is not measured |

### Review of two changed tests

**The key budget, from 48 to 24 MiB,** is as strict as before. Seeded keys have half the size, so the ratio
of demand to budget is that of 0.2.0, and workers still fill the budget to within 64 bytes. The resident
set's limit fell by the same 24 MiB. The build that ignores its budget is still caught.

**`p2-merging-ignores-unarchived-jobs.patch`** removes the same guard as before: the one statement that
lowers the merge limit to the first unarchived job. It is caught as P2, by 6 violations.

### Runs

All ran on a shared 32-vCPU AMD EPYC guest, with the servers of 6a92f59. None was repeated.

| Run | Accepted jobs | Faults | Result |
|---|---|---|---|
| Short, with the new cases and the search only | 9,673 | 18 | Every promise kept |
| Short: 4.4 minutes | 15,345 | 39 | Every promise kept |
| `make fault-check`: 8 minutes | 174,606 | 398 | Every promise kept. The bursts had 3,159 refused attempts |
| The 17 broken builds, built without `make broken-builds` and run in parallel with its cases and seed | | | All caught, each under the promise in its name |

| New broken build | Evidence |
|---|---|
| A takeover ignores the log segments | 792 violations of P2 |
| A checkpoint drops live job records | 219 violations of P2 |
| A checkpoint keeps removed records | 123 violations of G3 |
| Expansions are not charged | A resident set of 592 MB against a limit of 441 MB; the sound build has 363 MB |
| A takeover forgets the inputs of open jobs | 976,932 accepted input bytes against a quota of 524,288 |

The build whose client sends its seed is now also caught inside the log segments on etcd's disks.

### Open

- The case that kills the leader during a prefetch needed 20 attempts on four clusters, because the commit
  had already happened, and it aborts a run after 10 misses in a row. Alone, at the same job rate, it needed
  3, 2, 1 and 2. Presumably the background traffic has evicted the tenant's keys, so that no copy is
  prefetched and the commit does not wait. That was not confirmed. At that rate about one cluster in ten
  aborts without a violation. We tried 40 attempts and reverted that, because it would hide a defect whose only
  symptom is a low hit rate. The cause of the misses has to be found instead.
- The run on several hosts was not repeated, so log segments have not been tested under power loss.
- An expansion that is charged, but not freed at its eviction, has no broken build.
- The new cases have not run under a sanitizer or on 2 cores. Sanitizer builds skip the one for expansions.

## After the known faults of 0.3.0

Model-checked: a model that wrote none of the servers' code took the promises from the design, the changelog
and the manuals. It read server source only to write the broken builds and to diagnose results.

The check of 0.3.0 passed although that release broke its promises in reproduced sequences. Its faults were
total (a node was cut off from everything, or from a random half), lasted at most 4 s, and were undone before
anything was required. A leader that served nobody for 4 s looked like any other pause.

### Decisions

**Hold the fault until a probe passes.** The alternative, longer random faults, costs their whole duration each
time and still cannot tell a takeover from the end of the fault. A probe runs 12 new jobs, reads archived results
and waits for the load's open jobs, within 60 s. Most take under 5 s, so partial partitions fit the short run.
A missed probe is recorded and the run continues.

**Flip chosen bits, and wait for the repair.** Random flips mostly hit free space or content that is never read
again. They run too, but the directed cases find a sample of a key, constant, input, result or retention period
in a process or on a disk, and fail if they find none. A repair is observed, not assumed: the original bytes
are back on that disk, or the worker's counter has risen.

**DNAT for wrong addresses, a token bucket for slow links.** Changing the topology would need restarts and would
not reach open connections. The test machine's kernel has no `netem`, so links have a queue of 1 s, but no
loss or fixed delay.

**Long cases are divided among the four clusters,** and the short run keeps every earlier case. Each patch now
names the cases that must expose it, instead of each promise, so a broken build runs one or two.

| Stricter rule | Before |
|---|---|
| The client may reject a result only within 60 s after that worker's memory was damaged | For the rest of the run |
| A job may fail with `STALE_GENERATION` only beside an immediate regeneration | Checked in one case |
| No job may fail during a probe or a rolling restart | Any reported failure was permitted |
| Repeated decryptions give equal values | Not checked; the client added no noise |

### Cases that had become wrong

| Case | What changed | Replacement |
|---|---|---|
| Overwritten resident keys | It repeated until a peer had fetched the wrong keys. A worker now verifies a key before a peer gets it, so it aborted after 10 attempts | The worker's refusal also proves that a peer asked. The peers' jobs must still succeed |
| Submissions with one store left | Jobs no longer start early | The same requirement, renamed. Its jobs have one record count, because another count needs another plan, which cannot be fetched without a quorum |
| The burst | The dominant tenant and the limit of 4,096 waiting inputs are gone. A gateway refuses after 2 s of waiting, and one of three runs had no refusal | The burst is encrypted before the stores pause, and 16 more jobs follow after 3 s |
| Every case about key budgets | Fixed parameter sets got hybrid keys. The deep network at `model-4096` went from 217 to 52 MB, and at `model-512` from 27 to 4.8 MB, so the load's keys would have fitted one worker. **No test would have failed** | The earlier tenants ask for chain keys, a new one exceeds the budget with hybrid keys, and a rule fails if the keys shrink again |

The load now repeats a call after `DISK_FULL`, which the checker already counted as indefinite, and after a failed
fetch of a batch's plan, which ended one run.

### Review of the other changes to the check

The servers' authors also changed `tests/faults` since 0.3.0. They renamed, followed changed interfaces, and read
the stores with the operator's certificate. None changed a limit, a timing, the workload, a seed or a rule. One
deleted the broken build that accepts a job at its early start, together with that mechanism. The case that kills
the leader during a prefetch is unchanged: its misses were a fault of the scheduler
([generation-prefetch.md](generation-prefetch.md)). The one loosening came from outside, with the hybrid keys above.

### Findings

**A 64 × 64 matrix product of 513 to 1,022 records was refused under `auto`,** with `EXCEEDS_BUDGET`, by workers with
the minimum workspace. Its coefficient plan had 67 MB of constants in one stage, while the plan for 4,096 records had
34 MB. P5 permits the refusal, but a larger batch ran, so the rule and the workload stayed and the compiler now fits
such a plan into the minimum workspace. Only the audit drew such a batch, in one of six runs with `auto` tenants.

| Probe while | At first | In the full run |
|---|---|---|
| One of two gateways reaches no store | 20.1 s | Under 4 s |
| It reaches no coordinator | 10.2 s | Under 4 s |
| It has a link of 1 Mbit/s | 17.0 s | Under 4 s |
| The leader has a link of 1 Mbit/s | 14.7 s | 4.5 s |

These were within the limit, and were reported to the gateway's authors. Each figure is one sample.

In one run an emptied store took 25 to 50 s to catch up, instead of under 5 s. The wrong guess was the new spacing of
a busy store's commits: the next run had it too and took under 10 s. The slow run shared 32 cores with a load average of 100.

A flipped bit in a resident key or an encoded constant is found after up to 45 s. Until then the client rejects
every result that used it: 2,280 decryptions in one run of both cases.

Five of the 27 broken builds were missed at first. Three showed that a case did not test what it claimed.

| Broken build | Why it was missed | Change |
|---|---|---|
| A reader skips digests | Inputs of up to 32 KiB now travel with their task, so nobody read the damaged copy | 128 records per job |
| A worker skips the digests of key segments | A key with a wrong header failed the job first, and peers no longer pass on wrong keys | A third round, in which every key keeps its header |
| A full store reports nothing | It was `degraded` anyway, for the objects that it could not copy | The report must name the full disk, and the patch removes that too |
| A takeover ignores the checksums | The patch removed the supervisor's check, not the coordinator's | The patch. The case also compares the retention period itself |
| A write returns at one replica | A plan was missing, which ended the load before the case and counted only under G7 | A failed fetch is recorded, and violates P2 |

They were built one by one and run in parallel with the cases and seed of `make broken-builds`, which itself was not run.

### The full run

At commit 36eb394, beside other builds and up to 12 more clusters: 397,441 accepted jobs, 533 faults, 26 minutes. It was
not repeated. Its one violation was of G7: store-1 had not fetched a result with a flipped bit after 150 s.

The case was wrong. It cut the gateways off from the other stores for 1 s and reread all 1,029 jobs of the tenant. The
damaged one's turn came after 8.6 s, so only the scrubber, at 8 MiB/s, could have found it. The replacement reads that
job alone, and holds the partition until the repair, within the same 150 s. With one read, a store still needed 57 s,
presumably because that read came from memory. With repeated reads the longest repair took 2.2 s. A second model, which
wrote none of the check, reviewed the replacement: the limit and the condition are unchanged, and `remove_segments` now needs
its repair without any read.

Three stricter changes came after the full run had started: the round in which every key keeps its header, the reason in
a full store's report, and the rule for plans. A short run with them kept every promise, in 6.5 minutes beside the full run.

### Not covered

- No run on several hosts was repeated, so nothing since 0.2.0 has been tested under a real power loss.
- One store group only: a second group, and its failed addition, are left to `tests/cluster`.
- A restore of old metadata loses unfinished jobs by design, so it cannot run under the load's rules. `tests/cluster` has it.
- Only the workers' resident sets have a limit. Gateways' and coordinators' memory is not measured.
- Row labels, the noise budget's sum and a client with a wrong clock are not part of the load.
- The new cases have not run under a sanitizer or on 2 cores.

### Figures of that full run

| | |
|---|---|
| Faults | 533 |
| Accepted jobs | 397,441 |
| Succeeded | 386,057 |
| Cancelled, or deleted before an outcome was read | 9,718 |
| Failed: generation retired with `--immediate`; keys overwritten on all stores; timeout | 1,639; 24; 3 |
| Submissions with conflicting payloads; with upload tokens | 22,218; 3,326 |
| Decryptions; rejected, all within 60 s of damage to a worker's memory | 795,586; 37,344 |
| Largest error, as a fraction of its bound | 0.993 |
| Probes; the longest | 76; 5.8 s |
| Longest repair of a worker's key or constant | 45 s |
| A worker's peak key bytes; budget | 25,165,824; 25,165,824. Raised: 268,418,240; 268,435,456 |
| A worker's peak resident set | 158 MB. Raised budget: 368 MB |
| Searched for secrets | 55 GB |

## Roles, deletions, the audit log, shards and restores

Model-checked: a model that wrote none of the servers' code or of the earlier check took the promises from the manuals. It
read server source for the audit events' formats, the restore's steps and the broken builds.

| Feature | Promise in the manuals | What checks it |
|---|---|---|
| Audit log | An event is committed with its change and before a result is sent; refused calls have none; no patient's data | Counts by job and action against the whole history; each command's events, and a command for each event; earlier reads are a prefix; every field matches a pattern, and no row label or idempotency key appears |
| Usage | Each job counts once, at its outcome | Job, failure and record counts against the history |
| Roles, revocation | `submit` changes no circuit or key, and reads no audit log; a revoked certificate stops working | Lifecycles, and again at the end and after a restore |
| Deletion | Objects and keys leave stores and workers; old certificates reach no later tenant; results outlive their circuit | Lifecycles; a listing of every store group, and the workers' reports |
| Prepared generations, wards | Jobs continue until `activate`, which drains; a ward follows rotations | Lifecycles |
| Idempotency keys | The same job under any generation; `ALREADY_EXISTS`; `DELETED` | Lifecycles |
| Catalog | A withdrawal refuses new jobs, and results stay | Lifecycles |
| Job stream | The same answers as single calls | The load, whose client uses it |
| Shards, store groups | Every promise; a new leader resumes a move | A cluster of 20 nodes, with moves during the random faults |
| Spare metadata node | It replaces a lost member | A directed case |
| Backup | What was acknowledged before it started returns; later removals are applied again; P4 holds | A restore onto empty disks after the audit |

### Decisions

**The audit log is compared with the existing load,** instead of a load of its own. Every earlier case then tests it, for
the time of one listing. A job that was deleted before any answer arrived gets a range of counts, and all others exact ones.
Reads have only a lower limit, because the client repeats calls without a record.

**Lifecycles use the `keylease` command,** because operators do, and each command states its expected answer. They run only
beside the random faults and the backup: many directed cases need idle workers or an idle link.

**The restore comes after the audit,** and its calls form a second history. Under the load's rules, the jobs that a restore
loses by design would violate P2.

**The search for secrets runs on four threads,** which pays for the short run's lifecycle.

### Findings

The check's `shard_count` setting had lost its effect when shards became a property of coordinators. The two clusters
that claimed three shards had one, and no test failed. The product kept every promise in the runs below.

In one run, at a load average of 170 on 32 cores, an emptied store needed 77 s to serve again, and key generations took 34
to 51 s meanwhile. The limit is 150 s. The cause was not found; the earlier slow catch-up was also on an overloaded machine.

### Runs

All shared 32 cores with other builds and clusters, at load averages from 15 to 170.

| Run | Accepted jobs | Faults | Result |
|---|---|---|---|
| Short, before the extension: 6.3 minutes | 17,342 | 53 | Every promise kept |
| Short: 11.1 minutes, at the highest load | 26,195 | 53 | Every promise kept |
| Short: 6.0 minutes | 18,176 | 53 | Every promise kept |
| Part 6 of `divided`: 110 moves, and 14,123 jobs read after a restore | 19,854 | 67 | Every promise kept |
| Part 7: 83 moves | 22,385 | 67 | Every promise kept |
| `observe` on a local cluster with two shards | 1,783 | 0 | Every promise that it measures kept |
| Both new broken builds in one program | | 9 | 1,992 violations of G9, and one of G10 |

### Not covered

- G11 and the roles have no broken build, and the earlier ones were only tested to apply.
- A restore is not interrupted, and a backup is not repeated into the same directory after a success.
- The kills during a move or a backup are timed at random, so a run need not hit each step.
- The deletion of targets, the rotation of the authority and the revocation of nodes.
- Usage in bytes and core seconds. Deleted objects are absent from a quorum's listing, but their bytes are not searched on disks.
- The lifecycles' secrets are not part of the search.

## The full check, and power loss

The eight parts of `divided` ran on eight otherwise idle machines of 8 cores, in 5 to 8 minutes each.

| Code | Accepted jobs | Faults | Result |
|---|---|---|---|
| 6bb554c | 173,601 | 377 | Part 5 failed: the metadata cluster stayed down after `fill_metadata_disks` |
| bd69645, part 5 with the same seed | 27,248 | 38 | Every promise kept |
| 7e9c723 | 183,251 | 405 | Every promise kept in every part |

**The failure** was an outage, not a loss. etcd exits when its disk is full, and a supervisor took three exits in a row for a damaged log. Two members then withheld their intact logs,
also once space was free. An exit with less than 128 MB free no longer counts. The case had passed before, so it needs a quick series of restarts to fail, and has no deterministic test.

**Power loss.** `observe` ran for 240 s at 6bb554c against 12 nodes on 10 machines, whose disks dropped their unsynchronized writes at each loss. There were 10 outages: single machines of every role, a store with a metadata
node, all stores, all metadata nodes, and the whole cluster within 3 s. Of 42,539 accepted jobs, 41,287 succeeded, and the others were cancelled, deleted or of a replaced generation. Every promise that it measures was kept, which excludes P3 and P5.

## After the correctness fixes of 0.4.0

These runs shared one machine of 32 cores with other tests, at load averages of 100 to 270.

| Run | Code | Result |
|---|---|---|
| `make fault-check`: 271,529 jobs, 564 faults | d264c93 | Four clusters kept every promise. The fifth [aborted in the check itself](../bugs/testing/secret-search-of-ended-process.md). One of its jobs had taken 266 s, longer than the check waits |
| That cluster again: 88,461 jobs, 137 faults | 1418566 | **Failed** in its last case, before the audit. The spare store was promoted after 140 s of copying, and did not serve within the check's 150 s. That case alone, with 34,000 jobs and less load, passed at d264c93 and 4f02326, with copies of 11 s and 9 s |
| 7,200 simulated histories with new seeds | 1418566 | No violation |
| `check_broken_builds.sh` | 1418566 | All 28 planted faults were detected |
| `soak` on 4 workers, `severn` on 40, `overload` and `noisy-tenant` on 3 | d264c93 | 50,096 verified jobs, none wrong or failed. In the soak, each store grew by about 40 MB and was still growing; RocksDB's buffers allow that much |
| The fuzzers, 25 minutes each | d264c93, with the fix of [their one find](../bugs/compiler/folded-ciphertext-selection.md) | No failure |

## The failed run at 45e2e42

`make fault-check` **failed** after 62 minutes, 259,081 accepted jobs and 503 faults, at load averages of 100 to 350 on 32 cores.
Seeds 2 and 5 kept every promise. Seeds 1, 3 and 4 aborted, each because a store with an empty disk did not serve within 150 s.
An abort ends every process at once and skips the audit, so these three seeds show nothing about what the audit alone checks.

| Violation | Seed 1 | Seed 3 | Seed 4 | Cause |
|---|---|---|---|---|
| G7: aborted, injector incomplete, audit incomplete | 3 | 3 | 3 | The abort |
| G7: a job of `bursting` "had to succeed" | 109 | 0 | 80 | It succeeded, and only the audit would have decrypted it |
| G4: `STALE_GENERATION` without an immediate regeneration | 1 | 0 | 0 | The regeneration had not returned, so it was not recorded |
| P1: no outcome | 13 | 5 | 0 | Accepted in the last seconds |
| G9: the audit log was not read | 1 | 1 | 1 | No audit |

**The 189 jobs of the burst.** The answer to each submission already had the state `succeeded`, without the result. The load
client then counts the job as settled, and `wait_for_jobs` skips it. `check_cluster_recovers` requires a decryption. No read of
these jobs was attempted. Seed 2 had 184 jobs of this kind, and its audit decrypted all of them.

**G4.** The job of `merging-1` was accepted at 11:44:54.123. Generation 48 was committed 15 ms later and acknowledged at 54.249,
and the run aborted about 0.2 s after that. The history has no call for generation 48, because a call is recorded when it
returns. The tenant's home has two secrets of that generation, from 11:44:19 and 11:44:22, so two calls were in progress. The load starts
a second concurrent call only with `immediate`. No drain timeout was set and the leader did not change, which leaves no other
code path to this failure. The flag itself could not be read: the log of the commit omits it, and the metadata disks ended with the run.

**P1.** The jobs were accepted at most 2.2 s (seed 1) and 4.9 s (seed 3) before the abort, and no coordinator logged their end.
In the last minute of both seeds, other jobs took up to 12 s from their acceptance to their result.

**The abort of seed 4.** `store-0` was emptied after about 72,000 jobs. After 150 s it reported for both peers "the peer has not yet
connected to this process". A store kept that text from its first round until the next round ended, which is the whole copy. The copy
had most likely begun: the index had a table file at the scrubber's pass after 31 s. An interrupted copy would have replaced the text,
so resuming after an error would not have helped here. Eight minutes earlier, after 52,000 jobs, the same cluster recovered from an
emptied store in 20 s. The median submission took 0.03 to 0.05 s then, and 0.3 to 0.6 s under lighter traffic during the failed
catch-up. The same slowdown would take the copy beyond 150 s. This is an inference, since a store does not log its progress.

**The 56 jobs that failed with `DATA_LOSS` or `DEADLINE_EXCEEDED`** violate no promise.

| Jobs | Seeds | Cause |
|---|---|---|
| 7 `DATA_LOSS`, 35 `DEADLINE_EXCEEDED` | 1 to 4 | `substitute_stored_keys` had overwritten the keys on all three stores. Each of 7 rounds ran 6 jobs with a timeout of 2 s, which must fail |
| 14 `DEADLINE_EXCEEDED` | 4 | `skew_clock` gave the lead to a coordinator whose clock was 7,200 s ahead. It ended jobs that were 3 s old and had a timeout of 3,600 s. The guarantees allow a wrong clock to end a timeout early |

**The checker** is unchanged. Its verdict was right, but after an abort it reports calls that were in progress or never made as
violations: 208 of the 220 here. This cannot happen in a complete run, whose audit waits for all calls and reads every job.

## The full check at 0bf90f2

It ran with `nice -n -10` beside other tests, at load averages of 55 to 135, and **failed**: 312,453 jobs, 558 faults and 494,726 correct decryptions in 35 minutes.

| Seeds | Failure | Status |
|---|---|---|
| 1 and 3 | An emptied store did not serve within 150 s, after about 67,000 and 55,000 jobs. It reported no error. The runs aborted before their audits | [Resuming a catch-up](../bugs/store/catch-up-restarts-after-timeout.md) did not suffice. The next run shows that it depends on the machine's load |
| 4 and 5 | G11: after the restore, one call got `NOT_FOUND` where the check expects `PERMISSION_DENIED` | Its tenant was created while the backup ran, and is not in it, which G11 allows. The call was still refused. The check's expectation seems wrong, and is unchanged |

## The full check at a219cff

Other work on the machine ran at a lower priority. All five clusters completed within 25 minutes, with 337,545 jobs, 644 faults and 646,691
correct decryptions. Every emptied store served in time, and the longest service probe took 9.7 s.

Its only violation was the one of G11 above, in seed 5. The check skipped a step of the manual, which has always said to repeat
`tenant create` for a tenant that is newer than the backup. For a lifecycle's tenant that the restored cluster lacks, it now requires that:

1. its creation was acknowledged after the backup began;
2. each of its certificates gets `NOT_FOUND`;
3. after `tenant create`, an unrevoked certificate works, and the revoked one gets `PERMISSION_DENIED` as before.

An independent review found the old check wrong and the new one as strict. A short run with three more lifecycles after the backup took this
path and passed.

## The full checks at 719baef and 24f9db5

The first ran beside builds and other clusters, at load averages up to 190, and **failed**. In seed 1, an emptied store did not serve within 150 s, so that cluster
was aborted; all 15 violations follow from the abort. The store reported no error, submissions took over ten times as long as before, and the same case took 128 to
155 s in three other seeds. The other work had `nice` 19, but the kernel's automatic process groups make that ineffective between unrelated processes. There were
309,405 jobs, 562 faults and 576,719 correct decryptions.

The second followed the last change of the programs, with the same seeds and limits, and with its process group at priority -15. It **passed** in 23 minutes: 387,822
jobs, 638 faults and 740,525 correct decryptions. The longest service probe took 5.4 s.

## Where the in-sync set, decommissioning and provisional jobs meet

Each had been tested without the others. An independent test combined them in one-off cases on this harness, at load averages of 100 to 300, with 16b9b1e6 and later commits.

| Combination | Result |
|---|---|
| Stores pause and are cut off for under a second; then one is lost and another has an old disk. etcd and a store are down together | Every promise kept |
| Two of five metadata nodes are dead and a third is old. The override of three and of five, beside a dead store, followed by an old store disk | Every promise kept |
| A group is decommissioned with a dead store on each side, during a spare's copy, or stays half merged through random faults, full disks and a backup | Every promise kept |
| A group without a free byte is decommissioned | [An outage](../bugs/store/seal-needs-a-free-block.md) |
| A group is decommissioned while one store is dead and another has restarted | Refused with `UNAVAILABLE` before the seal, because a scan of inputs has no quorum |
| A restore while stores restart | One of three failed with `UNAVAILABLE`: the metadata nodes are empty then, and cannot exclude a store. Its repetition kept G11 |
| Stores are cut off from the metadata nodes | [No report](../bugs/store/store-without-metadata-reports-serving.md) |
| Zones with spares; replacing both gateways; moves while leaders are killed, paused and cut off | Every promise kept |
| A cluster of b65e0cf8 is upgraded, loses two groups and a shard, then its metadata, grows again, and is restored from four snapshots | Every result and listing by state was right |
| Merged deep networks in the real ring (2.9 jobs per task), with killed workers and two rotations during 300 open jobs | 3,663 results, none wrong or failed |
| 129,000 small jobs a minute, with paused and killed stores and metadata nodes | 187,435 results, none wrong or failed, and no exclusion without a fault. The logs showed [a refused probe](../bugs/coordinator/leader-probe-is-refused.md) |

The 14 complete runs on the harness accepted 97,200 jobs; three of them had the copying in batches. Three reports of failed jobs were due to the cases: each filled the disks right after a probe, during which the job's submission had begun.
The audit now compares listings by state with the whole list. A build whose archival skips the index fails that comparison.

## The full check of 0.5.0

It ran at 5fb48765 for 48 minutes, beside the whole test suite and other tests, at load averages of 240 to 650. It **failed**, with 330,804 jobs, 679 faults and 627,574 decryptions, none of them wrong.

Five of its six clusters had no violation. In the sixth, with five metadata nodes, `lose_power_and_one_machine` waited more than its 150 s for every node to serve, and the run was aborted. That left 11 jobs without an outcome, and that cluster's audit
and later cases undone. At the deadline, the load average was about 450. One node lacked a quorum, and logged that it served about a second later; the other had just been promoted from a learner. So the recovery was still progressing. But it had restarted
etcd several times, and moved the leadership away from supposedly slow leaders. Whether an idle machine would show the same delay was not tested, and nothing was changed.
