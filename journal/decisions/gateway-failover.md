# The client's calls: failover and throughput

## Telling a paused gateway from a slow call

A killed gateway closes its connections, but a paused one answers nothing, and gRPC's keepalive
takes up to 20 s to notice. The target is at most 3 s of added latency. I considered three designs
and built only the last.

- **Short timeouts on every attempt.** An 8 MB part on a hospital's uplink, a long poll and a
  compilation all take seconds legitimately. A timeout short enough for failover would resend them
  exactly when the service is busiest.
- **Hedging to a second gateway.** It doubles the uploads under load.
- **Probing.** After 0.4 s with calls outstanding and no answer, a small call goes to the same
  gateway on a separate connection, so that it does not queue behind an upload. The calls move only
  if it fails within 0.8 s and another gateway answers. When the whole service is slow, no probe
  succeeds and nothing is resent.

On a live cluster, the test that pauses each of two gateways in turn and runs a job took 2.3 s in
all, key generation included.

## One submitter at 5,000 jobs a second

The benchmark submits from one thread. Against a stub gateway in a second process, which held each
job for 1 s, that thread could not keep its schedule: gRPC serializes, encrypts and writes a request
on the thread that starts the call. With 20 KB jobs and 40 clients it spent 146 to 151 microseconds
per job, and with 80 KB jobs 241 to 272, so it could not exceed about 4,000 a second.

Asynchronous calls now start on each client's own thread, and a client opens up to four connections
per gateway once 2 MB of requests are outstanding on the earlier ones. I did not measure the two
changes separately. For 25,000 jobs of 20 KB scheduled over 5 s:

| | Submitter's CPU, 1 client | 40 clients | Time to submit, 40 clients |
|---|---|---|---|
| Caller's thread | 2.14 s, 2.27 s | 3.65 s, 3.78 s | 8.0 s, 12.3 s |
| Client's thread | 0.89 to 1.55 s | 0.94 to 1.50 s | 5.0 to 5.1 s |

The machine was shared, with a load average of 30 to 80, and only one pair of these runs was
interleaved. The process spent 0.3 to 0.65 ms of CPU per job, so 5,000 jobs a second need two to
three cores. No job was lost, but latency was not flat: the added p99 was 0.3 to 4.1 s in the six
least loaded runs, and 11 s with 80 KB jobs. These runs do not show how much of that came from the
other load or from the stub.

## A load balancer with one address

A round-robin relay on loopback stood before two gateways, and the one behind the client's idle connection was
paused. The next job took 3.6 to 3.8 s, against a target of 3: the probe's connection reached the healthy gateway,
and the replacement connection, being the third, reached the paused one again. The replacement is now the probe's
own connection, which has just responded. The job takes 1.6 s, as it does after a firewall has dropped the
connection. Each figure is of three runs of `run` and three of a scorer.

## Probes of many clients in one process

On separate machines, three of six drivers with 400 clients each spent all their cores in gRPC's connection setup and
never recovered, while the 8 gateways were 30% busy. By reading the code: a late response starts probes of up to all
gateways, and each unanswered probe opened another connection every second, so up to 3,200 handshakes a second could
keep the process slow. The probes of a process now open at most 100 connections a second, and each outstanding ping
lengthens a probe's interval by a second. A limit on outstanding probes was rejected, because those of one paused
gateway would use it up. The collapse was not reproduced on one machine.

## The client's responses

Every request can be repeated without effect, and a job keeps its identifier, so a retry never makes
a second job. A call takes the responsive gateway with the fewest outstanding bytes and calls.

| Event | Response |
|---|---|
| `OVERLOADED` | Waits for the service's hint, and retries for 5 minutes |
| `UNAVAILABLE`, or no connection | Tries the next gateway, with backoff, for 30 s |
| A gateway is unresponsive for 0.8 s, or cannot reach the coordinator or the stores | Moves its calls, if another gateway responds |
| The gateway responds, but one connection does not | Replaces the connection |
| A slow link | Uploads one key at a time |
| `PERMISSION_DENIED` after `identity.pem` was renewed | Repeats the call with the new certificate |
| Upload tokens expired | Uploads the parts again, up to 5 times |

## Rules in 0.5.0

The client retries for 30 s while the service is unavailable, and for 300 s while it is overloaded; `--retry-timeout`
changes both. Brief overloads within an outage do not restart the 30 s, and the wait for a window does not count toward them. It moves to another gateway when one stops responding, which takes 30 s while its uploads saturate the link. It
repeats an upload whose connection has acknowledged nothing for 30 s. A retry never creates a second job.
