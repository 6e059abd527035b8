# An upload on a silently dropped connection blocks for 10 minutes

**Found by** an independent test of the servers.

**How it showed.** A firewall dropped the packets of a client's open connections during 16 uploads. Seven calls with
`timeout=200` returned after 602 s, while new jobs took 2 s.

**Causes.** gRPC ends a cancelled or expired call only after the call's pending write. That waits on a full socket buffer
until the keepalive timeout of 10 minutes closes the connection. And a late ping got 32 s for each megabyte ahead of it, so
the client took minutes to cancel such a call at all.

**Fix.**

- `ChannelSockets` records a channel's sockets through gRPC's socket mutator. The client shuts them down when it abandons a
  connection, and when it is closed.
- It also shuts down a socket that has had no TCP acknowledgment for 30 s, after at least 4 retransmissions. Its calls are
  repeated. A slow link or a full receiver still acknowledges, so neither meets this rule. Five uploads of 4.2 MB in all, at
  0.7 Mbit/s through a queue that dropped half of the packets, took 51 s and sent 4.5 MB.
- `GatewayPool` checks each request's deadline and stop token once a second, and returns the error without waiting for gRPC. A
  key upload that has either runs on a thread of its own for that purpose.

**First attempt.** Only the check of unary requests was built. Uploads were still not repeated, and `Close` waited for them.

**Rejected.** A shorter keepalive timeout would fail uploads on slow links. Shutting down the socket at a key upload's timeout
would restart the other transfers on that connection.

**Limits.** A proxy acknowledges bytes that it has not forwarded. A drop beyond it is therefore noticed only by the ping, by
reading after about 4 minutes for each part or key on the connection.

**Cost.** gRPC does not install the definition of the mutator's type, so `channel_sockets.cc` depends on its binary layout.
One `getsockopt` per busy connection every 0.1 s, one timer a second per request that can expire, and one thread per such key upload.

**Tests.** Four of the five tests in `python/tests/test_dropped_connections.py` fail with the first attempt.
`RpcTest.AChannelConnectsAgainAfterItsSocketIsShutDown` checks the layout, and `ChannelSocketsTest` that no other socket is affected.

## Beyond a proxy (K38)

**Open.** `JobServiceTest.KnownIssueAnUploadThatIsDroppedBeyondAProxyStalls` reproduces it. The wait is that of the upload on the slowest supported link, 32 s per MB. Until then the client sees the same bytes on both: the proxy acknowledges
the request, and the gateway sends nothing before it has all of it. None of these was built:

| Option | Objection |
|---|---|
| Repeat after 30 s without an acknowledgment, and double that each time | A slow link behind a proxy would send each part two or three times in ordinary use, while the proxy still forwards the abandoned copies |
| Measure the link with a large probe | It takes the bandwidth of the upload that it judges |
| The gateway answers pings, sent ahead of each upload, after stated delays | It would tell the two apart, since a slow upload delays no response. It needs a new call in the protocol |
