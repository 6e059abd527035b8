# One runtime for every server role

## The problem

In 0.3.0 each component brought its own threads, locks, timers and clock: 7 executors, 11 retry loops, 6 failure
detectors and a thread per connection end. A job crossed about 40 threads, a node's thread count followed its
connections, handlers blocked threads that must not block, and no test could replay a failure.

## Options

The figures of this section are from a prototype, on Debian 12 and a shared virtual Zen 5.

### Compiler

GCC 12.2 miscompiles everyday code inside `co_await`, at -O0 and -O2 and without a diagnostic: an aggregate argument with
a class member, a lambda that captures an object and `?:` on objects are copied bitwise or destroyed twice, and an `if`
with `co_await` in its condition may never finish. GCC 13.4 crashes on initializer lists of objects. Clang 14, 16 and 19
compiled every probe correctly. The alternative was to keep GCC, write named variables everywhere and search for the
hazards with clang-query in CI. Clang 19 was chosen, because one missed hazard corrupts memory silently.

### Coroutine type

| | `asio::awaitable` 1.22 | Own `Task`, chosen |
|---|---|---|
| Simulated clock | Through a global clock and a second list of expiries | Injected |
| Simulated sleeps per second | 0.17 million | 6 million |
| Timeout of 100 ms on a 5 s call that ignores cancellation | Returns after 5 s | Returns at the timeout |
| Race with a call that throws | Waits for the timer and hides the error | Errors are values |
| Compiling one race | 8 s | 3.6 s |

A `Task` is cancelled by destroying it, so timeouts, disconnects, shutdown and simulated crashes are one mechanism.
It starts its callee by an ordinary call: symmetric transfer overflowed the stack at -O0 and under sanitizers.

### Transport

CPU time of both ends per call on loopback, as medians and ranges of seven interleaved runs:

| Request; calls in flight | 0.3.0, core-µs | `TlsSession` on Asio, ratio | With a timer per call | `asio::ssl` |
|---|---|---|---|---|
| 1 MB; 4 | 735 | 1.03 (0.87-1.11) | 0.99 | 1.97 (1.79-2.62) |
| 1 KiB; 1 | 89 | 1.11 (0.94-1.16) | 1.17 | 1.19 (0.96-1.28) |
| 1 KiB; 32 | 4.0 | 1.32 (1.15-1.57) | 1.47 | 8.0 (6.9-8.9) |
| 1 KiB; 1 on each of 100 connections | 39 | 0.93 (0.70-1.17) | 1.06 | 1.12 (0.80-1.44) |

The guess that an event loop saves CPU time was wrong: it saves threads, and batching saves a factor of about 20 with
either transport. `asio::ssl` also lends the caller's buffer to Asio, which rules out cancellation by destruction. A private
ready queue cut the system calls per call from 15 to 12 and gained nothing. So Asio provides readiness and timers only, and
a channel has one timer per connection instead of one per call.

The finished transport took 1,010 to 1,133 core-µs per call of 1 MiB with 4 in flight, and 6 to 8 per call of 1 KiB with 32, in three runs of
`store_benchmark frames` at a load average of 90 on 32 vCPUs. The threaded transport was not run beside it.

## What was added to the prototype

| Decision | Why |
|---|---|
| No `File` in `Runtime` | Only the store writes files, and it has disk interfaces of its own, which it calls on `Pool::kDisk` |
| Three pools, and a fourth for name resolution | A digest must not wait behind a compilation, nor a connection behind a frozen disk. Threads start on demand, so 1,000 idle workers have one loop thread each |
| `ProcessBytes` runs up to 64 KiB on the loop | A hand-off costs two wake-ups of about 50 µs each on a virtual machine, as much as hashing that size. The limit is calculated, not tuned |
| A cancelled `RunOnPool` skips work that has not started, and a cancelled call leaves the send queue | Otherwise overload is followed by work that nobody waits for |
| No limit on unfinished handshakes | The limit of 256 protected threads, and let 256 silent sockets delay every new connection. A silent socket now costs a descriptor for 10 s, and no TLS buffers |
| Every gRPC port uses the runtime's accept loop | gRPC 1.51 never accepts again after one `EMFILE` (CVE-2023-4785) |
| The failure detector counts its own ticks | A process that resumes from a pause would otherwise suspect every peer at once |

## Tried without gain: running a loaded loop once per interval

With more than two events per interval, the loops of gateways, stores and the coordinator slept until the next 1 or 2 ms, to wake
less often and share more writes. `long-tail` with 4 workers and 10 tenants at 40,000 jobs a minute, two alternating rounds of 6 s, on
32 vCPUs with a load average of 50 to 90. The driver is unchanged, so its column shows the noise.

| Core-ms per job | Gateways | Stores | Coordinators | Driver | p50, ms |
|---|---|---|---|---|---|
| No interval | 1.01, 0.89 | 1.29, 1.12 | 0.53, 0.49 | 0.67, 0.55 | 84, 95 |
| 1 ms | 0.95, 0.95 | 1.18, 1.16 | 0.50, 0.49 | 0.61, 0.58 | 94, 100 |
| 2 ms | 0.97, 0.86 | 1.20, 1.15 | 0.48, 0.47 | 0.63, 0.55 | 106, 101 |
| 2 ms, and jemalloc in gateways and stores | 0.86, 0.82 | 1.11, 1.02 | 0.48, 0.41 | 0.59, 0.54 | 103, 106 |

Neither was kept. On a saturated machine the run queue already batches, so the question is open for idle cores. A profile of the gateway is flat: a third
in the kernel, 14% in the allocator, 11% in gRPC, and no function of ours above 1%.

## Simulation of a cluster

A history has 20 faults, then a power loss of all machines with the loss of one store's disk, and about 118 verified jobs, 6 generations and 70,000 events.
It takes about 0.2 core-seconds. The tenants' secrets and ciphertexts come from a seeded `RAND_METHOD`, so the client library needed no change.
The first 1,000 seeds found no violation, and 30 under AddressSanitizer and UndefinedBehaviorSanitizer no report. 100,000 have not been run.

| Broken build, from `tests/faults/patches` | Seeds of 100 that catch it |
|---|---|
| A takeover ignores log segments; a worker ignores its budget | 100 each |
| Merged tombstones cover kept results | 63 |
| An acknowledgment skips the drain | 24 |
| A write returns at one replica; a checkpoint keeps removed records | 20 each |
| A checkpoint drops job records | 1 |
| Merging ignores unarchived jobs; expansions are not charged | 0 |

The first version missed the second row and the kept records. It needed a short submission window and a look at etcd's keys. P5 is checked against the
worker's own count, which cannot see an uncharged expansion. Removing the check of the server's name was not caught either, because a store also refuses a request
for another slot. The patches for the client, for G8, for upload tokens, key digests and mixed inputs were not tried: the histories have no dishonest tenant, corrupt memory or small quota.

## Identity of a link

A client verified the role of a server, not the node. With two stores down and one's address reaching the third, one store
counted as two. Certificates have named their node in a URI since 0.1.0, so the check needs no new certificate. A DNS name per
node would have let OpenSSL do the check, but would have required reissuing all of them. The first frame is sent only after the check.

gRPC checks a certificate at the handshake only, so each call compares the expiry with the clock, from a cache per thread.
gRPC offers no TLS key update, so its servers replace connections after 10 minutes, which also brings in renewed certificates.
With that age cut to 1.5 s, all 2,023 jobs of a `scarce` run were verified. A connection to etcd is not replaced.
Frames update their key every 2^22 records, and close at the peer's expiry.

The tests for the wrong node, the expiry, the empty identity file and `EMFILE` were written with their fixes. Those faults had
been reproduced on 0.3.0 before, but these tests were not run against it.
