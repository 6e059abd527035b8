# Telling a slow link from a failed gateway

The rules for a handover below were replaced by the [leader choice](leader-choice.md).

## Problem

`keys generate` of 0.3.0 failed with `UNAVAILABLE` over 3 Mbit/s, from a healthy cluster. Up to 16
keys went over four connections at once. The transport's keepalive ping then waited behind them for
more than its 10 s, the connection was closed, and each key started again. The liveness probe had
fixed timeouts of 0.4 and 0.8 s and was a `GetTenant`, which waits for a commit.

The opposite case has the same symptom at the client: a firewall has dropped the connection, and
only the keepalive noticed, after 15 to 20 s.

## Options

| Option | Outcome |
|---|---|
| A longer keepalive timeout alone | Rejected: a dropped connection would then cost minutes |
| Progress from `TCP_INFO` | Rejected: gRPC gives no access to its sockets without its internal mutator interface, and a proxy acknowledges bytes that it has not forwarded |
| Resuming a key at a byte offset | Not built. Gateways hold no state, so each piece would be a stored object. With one key at a time, an interruption loses at most that key |
| Two classes of connection, for payloads and for control | Rejected: a job's payload and its wait are one call |
| Pings of our own, judged by comparison | Chosen. `gateway_connections.h` has the rules |

Two details decide whether both cases work. A ping precedes the first request on a connection that
was idle, so no payload can excuse its delay. Any other ping gets time for the bytes ahead of it, at
256 kbit/s, and each expiry doubles the next timeout, which covers large responses.

## Measurements

A loopback proxy with one token bucket for all connections, in front of two gateways; `keys generate
--parameters medium --steps ...`; one run each.

| Link | Keys | 0.3.0 | Now |
|---|---|---|---|
| 3 Mbit/s | 27.2 MB | Failed after 87 s and 32.3 MB | 73 s, 27.3 MB sent |
| 20 Mbit/s with a queue of 1 s | 170.0 MB | 69 s | 69 s |

The second case was reported as failing in 0.3.0, but this proxy did not reproduce that: it does not
delay a TCP handshake. In the tests, a paused gateway is left within 1.7 s and a dropped connection
is replaced within 2.2 s, set-up included.

Spreading calls by outstanding bytes came with the same change and was not measured alone. In
0.3.0's runs on separate machines, the busiest of four gateways sent 400 MB/s and the least busy 220 to 245.

## The client's retry rules

| Event | Response | Default limit |
|---|---|---|
| `OVERLOADED` | Waits 1 to 1.5 times the service's hint. Other submissions [back off](../../docs/architecture.md#fair-shares) too | 5 minutes |
| `UNAVAILABLE`, or no connection | Tries the next gateway, with backoff from 10 to 400 ms | 30 s |
| No response for 0.4 s | Pings the connection, and 0.4 s later probes its gateway and another on separate connections. If only the other responds, the calls move there | 10 s if none responds |
| The gateway responds, but the connection does not | Replaces the connection. The timeout grows with the bytes ahead of the ping, and doubles with each expiry | 1.5 s for a connection that was idle |
| A gateway reports that it cannot reach the coordinator or the stores | Its calls move to one that can | |
| `PERMISSION_DENIED` after `identity.pem` was renewed | Repeats the call with the new certificate | |
| Upload tokens expired | Uploads the parts again | 5 uploads |

## Rules in 0.5.0

Tenants, operators and etcd use gRPC. The other links use a lighter frame protocol on the same port. All use mutual TLS,
and a node verifies the name of the node that it meant to reach. A transfer on a slow link continues until 5 s pass
without progress.

The first frame in each direction has the sender's versions and a random identifier of its process.
If two processes run as one metadata node or worker, only the one that the node's address reaches takes part.

While name servers are slow or down, nodes and clients connect to each host's last known address. The programs and etcd ask the next name
server after 1 s, unless `RES_OPTIONS` is set. A process that starts needs one that responds.
