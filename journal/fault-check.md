# The fault check

The question is whether the promises hold while machines fail under load. The tests in
`tests/cluster` each try one failure on a quiet cluster and were written with the servers. This check
was written from the promises, the manuals and the public headers. Server source was read only to
write the broken builds and to diagnose results. The current method and figures are in
[docs/guarantees.md](../docs/guarantees.md).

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

## After the last fixes

The full check ran again at commit 048ea5b, after both reviews and the fix of the regeneration race:
120,138 accepted jobs, 245 faults, 226,141 decryptions, and every promise kept. The run before the
reviews had 103,220 jobs and 257 faults. The seven-host run and the broken builds were not repeated.
