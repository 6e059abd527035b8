# SEC-11: one tenant can exhaust a gateway

**Found by** reviews of [the servers](../../decisions/regression-tests.md) and of [the
compiler](../../decisions/review-functions-and-public-keys.md#still-open).

## How it showed

Each row ran on the real programs, with one gateway and two tenants.

| One tenant | The other tenant | Cause |
|---|---|---|
| Opens idle connections, with the gateway limited to 256 descriptors | Gets `UNAVAILABLE` | Connections were not counted |
| Sends 24 requests of 100 MiB without their last byte | Loses an open call | gRPC has one resource quota per server, and cancels any call at its limit |
| Requests three plans of a sigmoid on 1,048,576 elements, with 1 GiB left under the gateway's `RLIMIT_DATA` | The gateway has exited | The compiler ran in the gateway, at about 580 MB each |

## Connections and receive buffers

gRPC 1.51 shows no connection before its first call, and no message before it is complete. It checks even a message's
size only then. But the gateway accepts each socket itself, so `ConnectionLimiter` can follow it:

- A connection belongs to the tenant of its first authorized call. Those without one count as one more tenant. Counting
  them by source address would let a client with many addresses displace everybody.
- At 8,192 connections, or half of the descriptors, the tenant with the most loses the one whose last call is oldest.
  Connections that have sent no byte have half that limit, and the oldest gives way.
- Every 50 ms it reads `TCP_INFO` of the connections with calls. What has arrived since the oldest open call began, less
  the messages that were read, plus 16 KiB a call, estimates the buffers. Above 1 GiB in all, the tenant with the most
  loses its largest connection. gRPC's own limit of 2 GiB remains behind that.

The first version missed calls of unknown methods, which gRPC refused by itself. A client that started them and read no
response took the gateway to 15 GB. They now pass through the same path as other calls. Malformed calls, which
never reach the gateway's code, took 12 MB a connection in the same way. So a connection that cannot send is charged for
all that it has received since then.

One gRPC server per tenant would have exact quotas, but needs the tenant before the TLS handshake, and so a relay that
copies every byte. It was not built.

The estimate is not exact. A refused request counts until the older calls of its connection have ended, so a tenant that
has a gigabyte refused beside one long call loses that connection. By reading, a client that alternates single bytes of
one call with complete requests of others could pin more of gRPC's buffers than it is charged. That was not tried.

## Compilations

Each compilation and key selection runs in a child process, the gateway's own program, under an `RLIMIT_DATA` of 512 MiB.
One that fails there starts again with 4 GiB or half of the machine's memory, one at a time, and the tenants take turns.
Beyond that the circuit gets `LIMIT_EXCEEDED`. The child asks the kernel to kill it first if the machine runs out of
memory, and the systemd unit has `OOMPolicy=continue`. A crash of the compiler no longer ends the gateway either.

Charging the tenant's memory quota was rejected: it is 1 GiB, and circuits that compile today need 1.6 GB.

## Cost

Starting the process takes about 30 ms of CPU time for each plan that is not cached. A large compilation repeats its
first 512 MiB. On a gateway with less than 8 GiB, the machine's memory can decide whether a circuit compiles. Sampling
takes two system calls per busy connection, 20 times a second. An idle connection took 105 kB.

## Tests

`python/tests/test_gateway_isolation.py` has each row and the unknown methods. `CompilerProcessTest` checks the child's
response and its limit.

## Regression: no compilation after the wheel is installed again

**Found by** an independent test of this fix (promise G7).

**How it showed.** After `pip install --force-reinstall` beside a running cluster, each new circuit failed with
`INTERNAL`, and the gateway's log had a line that was not JSON.

**Cause.** `/proc/self/exe` keeps the program, but not its libraries. pip deletes the program's directory, so
`$ORIGIN/../keylease.libs` no longer resolves, and the dynamic loader ends the child with code 127.

**Fix.** At that code the gateway compiles in its own process, which still has the libraries, and logs a warning. The
child's standard error becomes a field of a log event. Keeping the libraries open for `LD_PRELOAD` was rejected, because it
takes about 70 descriptors.

**Cost.** Until such a gateway is restarted, its compilations have no memory limit.

**Test.** `CompilerProcessTest.CompilesAfterAnInstallationHasRemovedItsLibraries`.

## Calls in the submission queue

No memory quota counts the calls that wait in [`SubmissionQueue`](../coordinator/overload-lowers-throughput.md), but `ConnectionLimiter` does, and
tenants start in turn. In `test_waiting_submissions_of_one_tenant_do_not_exclude_another`, one tenant starts up to 160,000 submissions.
In one run on a very busy machine, the gateway peaked at 2.6 GiB. Another tenant kept its open call, and all its 57 jobs succeeded;
the slowest took 13.5 s.
