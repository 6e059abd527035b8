# Sanitizers with uninstrumented libraries

All runs used GCC 12 on a shared 32-core machine with a load average of 50 to 80.

## Reports must not vanish

A cluster is built to survive a node's death, so a test can pass while AddressSanitizer kills a
node. Every process therefore writes to `log_path`, and the script fails on any file there. Three
things defeated that at first:

- With both shared runtimes, GCC's UndefinedBehaviorSanitizer ignores `log_path`: a planted signed
  overflow went to stderr and left no file. With the static runtimes, it and a planted heap overflow
  each left one.
- The fault check replaced `ASAN_OPTIONS` for nodes with a skewed clock. The static runtime has no
  link order to verify, so the override is gone.
- The server detected a sanitizer with `dlsym` before it preloaded jemalloc, but the static runtime
  does not export that symbol. CMake now decides.

## ThreadSanitizer

Debian's gRPC, Abseil and RocksDB synchronize with atomics that the sanitizer cannot see.

| Option | Verdict |
|---|---|
| Build the libraries with instrumentation | Exact, but needs their sources in the build. Not tried |
| `race:libgrpc++.so` | Every handler's stack starts in that library, so it would hide our races. Rejected |
| Annotations in product code | Needed at every call and handler, and easy to forget. Rejected |
| Wrap the libraries' primitives by symbol interposition | Chosen: one test-only file |

| Step | Remaining reports |
|---|---|
| Wrap Abseil's locks, batch start and completion, and the `Status` count; `called_from_lib` for gRPC, OpenSSL and RocksDB | 335, and 36 of the 59 common and store tests failed |
| Ignore Abseil's deadlock graph; replace RocksDB's `called_from_lib` by `race:` | 21 in 5 tests. Replacing was wrong: a memtable's writer had often left the history, so nothing matched |
| Both lines for RocksDB, a longer history, Abseil's time zones, and wrap gRPC's lock-free queue | None in those 5 tests; 16 in the first 14 live-cluster tests |
| Wrap `ScheduleOnDone`; ignore the allocations of Abseil's `Status` and `Cord` | None |

The counts include each process's summary line. The last step's reports looked real: a stream's
tag was destroyed while a handler had read it. But the library, not the instrumented header, drops
the call's last reference, so the acquire was invisible.

### Does it still catch our races?

The planted race was an unsynchronized counter in a gRPC callback handler.

| Test | Caught |
|---|---|
| `GetNodeStatus` with 4 concurrent clients, 50 calls each | 9 of 10 runs |
| The same with a mutex (control) | No report on the counter in 6 runs |
| The gateway's and the status handlers, in three live-cluster tests with one client | **Missed** |

Calls that do not overlap are ordered by gRPC's own locks, as they would be with an instrumented
gRPC. So a clean run says little about handlers that no test calls concurrently.

## Results

No run found a defect in Keylease's code.

| Build | Result |
|---|---|
| AddressSanitizer and UndefinedBehaviorSanitizer | All 572 tests passed with no report |
| ThreadSanitizer | The 571 tests other than the fault check passed, two of them in a repeat after the last wrapper was added |
| ThreadSanitizer, fault check | **Not completed.** Two runs were stopped, with no report so far. The first reached the fourth of eight cases; its second case, which searches for secret keys, took 394 s (85 s with AddressSanitizer). A sixth of the job rate did not help in the second run, so that change was dropped |

These builds preceded the last fixes to the servers. After those, 31 live-cluster tests were
repeated against a newer ThreadSanitizer server and passed with no report.

## The callback queue abort

Clients aborted with `ref_counted.h:183 assertion failed: prior > 0`, and one such abort was seen
after `RetainCallbackQueue` was added. In gRPC's source, each channel that has made a callback call
holds one reference to a global queue, and the last release joins the queue's threads and deletes
it, even on one of those threads. A program that destroys its only channel in a callback, 200 times,
aborted with that assertion in 3 of 5 runs without the retained call and in 0 of 5 with it, and
kept all 16 queue threads. So the retention works, and `CallbackQueueTest` now guards it. The later
abort has no backtrace, did not recur in any sanitizer run, and remains unexplained.

`CallUnary` was suspected too, but its context and stub end on the caller's thread. 1,500 processes
that opened and closed a `Client` and a `ClusterClient` twice, at a load average of 50, did not abort.

## A crash at exit

That search found another defect. Of 800 processes that let a gRPC thread destroy their channels, one
began to report `SIGSEGV` and still exited with 0, so the crash was during `exit`. A pause in an exit
handler was meant to get its backtrace, but with the teardown spread over 6 ms nothing crashed in
1,000 runs; over 0.5 ms, one of 3,500 aborted in `malloc`. The cause is OpenSSL's exit handler, which
frees locks and tables while gRPC's threads, which are never joined, still use them.

| 300 processes, each kept alive for 0.2 s after its last exit handler | Crashes before | With `OPENSSL_INIT_NO_ATEXIT` |
|---|---|---|
| Exits with eight handshakes in progress | 198 | 0 |
| Exits while gRPC's threads close eight channels | 1 | 0 |

`ProcessExitDeathTest` guards the fix. None of the reports that were read showed `prior > 0`, so this
is a possible cause of that abort in a short-lived client, not a proven one. The option works only in
OpenSSL's first initialization: a Python process that has imported `hashlib` or `ssl` before
`keylease` keeps the exit handler.

## The short fault run under ThreadSanitizer

On the code after the last fixes it ran to the end and passed in 1,435 s, with no report.

## ThreadSanitizer after the move to Clang and the runtime

The first run reported thousands of races in every role, all across a pool's queue or a gRPC callback. The annotation
library had become the last entry of the link order, behind Abseil, so its definitions hid nothing. It is now a link option.

A benchmark run with three shards and two store groups then had no report from a server. The client's reports were
`absl::Notification` and `Mutex::LockWhen`, which had no annotations. The first has them now, and the one use of the second
became a condition variable.

The `cluster.` suite then gave no report. Five of its 93 tests failed on a worker's resident set, because they recognized
sanitizers by GCC's macros. The fault check has not run under ThreadSanitizer since the move.

## After the correctness fixes of 0.4.0

**Address and undefined behavior,** at d264c93: 8 of 1,641 tests failed for reasons of the sanitizers themselves, and one node
reported [a real bug](../bugs/gateway/stream-outlives-io-loop.md). Six had hung with a skewed clock, and pass now. Two leave no free file
descriptor, which the check of virtual calls needs, and are now skipped in that build.

**Threads:** three of the first tests of the command line failed on one report, in which `~GcmContext` raced with the cipher's last use.
gRPC destroys the cipher after its transport's last reference, whose count is inline in the uninstrumented library. Annotating
`gpr_unref` did not remove the reports, so `DestroyContext` has a suppression. That this count orders the two is reasoned, not shown.
`~UnaryCaller` waited on an `absl::Condition`, which has no annotation, and now uses a condition variable. `JobServiceTest` used its
scripted gateways' state without their mutex.

**Address and undefined behavior again,** on a219cff with a few later fixes of the client: no process wrote a report. Of 1,798 tests, six are skipped in that build, and one
failed on [a real bug](../bugs/store/compacted-file-keeps-deleted-tenant.md).

## Address and undefined behavior before 0.5.0

At 9d579c04, 2,677 of 2,689 tests passed, six were skipped and six failed, in 5,136 s on a loaded machine. One process wrote a report.

| Failure | Cause |
|---|---|
| The report, and a test of `bench replay` | The load generator converted infinity to an integer for a trace without duration. Fixed in 481d6ca7 |
| Four timeouts in `TenantLedgerTest` | The test replaced `ASAN_OPTIONS` for commands with a skewed clock, and so lost the option that keeps the allocator from reading the clock under its lock. It now appends |
| `OldDiskIsSetAside` | **Unexplained.** `cluster upgrade` with a malformed `--claim` returned another error than `INVALID_ARGUMENT`, which the assertion did not print. It does now |

With those fixes on the same commit, the six passed with no report. The last one's case also passed three times on overloaded cores. A collision of addresses is unlikely, since its cluster was already
running. The upgrade first needs every node's hello within about 3 s, without a retry, which may have timed out. The whole run was not repeated.

## What the sanitizers do not see

- The uninstrumented libraries, etcd and the Python module.
- A race whose accesses an unrelated lock happens to order in that run.
- An overflow of a polynomial within the memory pool, which marks only freed blocks as invalid.
- Leaks in a killed node, leaked pool blocks, and reads of uninitialized memory.

Checks of process memory are skipped, because shadow memory is part of the resident set.

## Fuzzing the parsers of 0.5.0

Six targets joined those for circuits, ciphertexts and keys. Most of the new formats are protobuf behind a digest or a signature, where an edit of bytes
rarely parses. So `tests/fuzz/message_edits.h` edits fields, and a target then computes the digest or signs again, as a dishonest sender can.

| Target | Input | Seconds | Runs |
|---|---|---|---|
| `job` | Headers and parts against a merged, a tree and a bootstrap plan, and those plans | 300 | 38,000 |
| `study` | Each message of a finished study, signed again or not, and deliveries | 300 | 20,000 |
| `analysis` | Analyses with arbitrary totals, and identity files | 340 | 2,100,000 |
| `backup` | Ledgers and the laws of their merge; snapshots | 540 | 240,000 |
| `frame` | Hellos and frames | 340 | 9,000,000 |
| `table` | CSV files under each check of rows | 300 | 28,000 |
| `circuit` | Now also trees, functions and merged runs | 400 | 7,000 |

None found a bug under AddressSanitizer and UndefinedBehaviorSanitizer, on a loaded machine. In their first run the slow targets never exceeded inputs of 6 to 14 bytes, too short
to edit a nested field, so the script now sets `-len_control=0`. An edited plan is only parsed, never executed: no tenant supplies a plan, and a digest covers the stored one.

A ThreadSanitizer run of the runtime, network, worker, gateway and cluster suites, after the coordinator's sockets had moved to I/O threads, passed its first 146 of 620 tests without a report. It was then stopped to free the machine.
