# Many jobs over one stream

A small job costs a gateway and its client one gRPC call each way: headers, a context, a reactor, a check of the
certificate, and several wake-ups. In isolation a unary call of 1 KiB took 163 to 360 core-µs for both ends, and
gained nothing from batching, while frames that were sent every millisecond took 9 to 12.

## Design

`StreamJobs` multiplexes the existing methods. Each streamed request gets its own `Call` and passes the same role
check, quotas, queue and handler as a unary one, so there is no second submission path. In the client a stream is
only another transport for one attempt: retries, backoff and failover did not change.

| Option | Outcome |
|---|---|
| Credits in the protocol | Not built. A submission's response comes with its outcome, so byte credits would bound the rate by the latency of jobs. The gateway stops reading instead, and HTTP/2 stops the client |
| One gRPC message per call | Not built. Every message costs a hand-off to the gateway's loop |
| A method name and request bytes | Not built. It copies each payload twice; a `oneof` copies once |
| Frames instead of gRPC | Not built. Hospitals need proxies and other languages |
| Streaming large requests too | Above 512 KiB the cost is per byte, and one request would delay the others |
| Blocking calls on the stream | Not done. A unary call can be refused before its payload arrives |

A stream takes new calls for 20 s, so that idle and old connections still end. The certificate's expiry is checked
for each message. An abandoned call is cancelled on the same stream, ahead of the job's cancellation.

A call used to change its gateway only after 2 MiB of outstanding requests, so small jobs stayed on one. Each
outstanding call now counts as 64 KiB, and the choice persists, so a slow gateway holds at most 32 calls more than
the others.

## Measurements

`keylease bench run --scenario thousand --workers 4 --tenants 2 --gateways 2 --store-groups 1 --rate 40000 --warmup 1
--duration 4`, with 19 kB in and 3.5 kB out per job. One build with the stream disabled and enabled, alternating,
on 32 cores with a load average near 90. Core-ms per job:

| Seed | Gateway, unary | Gateway, stream | Driver, unary | Driver, stream |
|---|---|---|---|---|
| 1 | 1.02 | 0.85 | 0.85 | 0.79 |
| 2 | 1.01 | 0.80 | 0.72 | 0.68 |
| 3 | 0.95 | 0.80 | 0.77 | 0.76 |

The gateway saves 16 to 20%, and the driver 1 to 8%, which is within the noise. The stores' time, which the stream
does not touch, was also 7 to 12% lower in the streamed runs, so part of the gateway's gain may be noise too. At 330
jobs a second per client, few calls share a message. The p99 was 0.20 to 0.28 s either way. What remains in the
gateway is its calls to the stores and the coordinator.
