# An upload on a slow link is cancelled although it makes progress

**Found by** a [comparison of the documents](../examples/contradictory-documents.md).

**How it showed.** With `transfer_timeout_s` at 2, a key or a request that took 4 s on a throttled link ended with
`CANCELLED`, at every attempt. Under the default, a key of 512 MiB needed 7.2 Mbit/s.

**Cause.** A call could wait 600 s in all for its client, whatever it had transferred. By reading, the client had two more
limits: 10 minutes for a unary call, and four parts that arrive together, later than their admission's 5 minutes.

**Fix.** After the timeout a call continues while two conditions hold, both at 8 kB/s. Its connection keeps up that rate,
by the kernel's byte counts, so progress within one message counts. And the call's own messages, with the connection's
unread bytes, account for the extra time, so other calls on the connection do not keep a stalled one. `StreamJobs` still
ends after 10 minutes. The client's timeout of an attempt grows with its request, and once a part has taken a minute, it
sends the remaining parts one at a time.

A call that waits for its client holds only its own tenant's share of the memory quota and of the
[receive buffers](../gateway/tenant-exhausts-gateway.md), and no turn in a queue.

**What remains.** A part of 8 MB must still arrive within 5 minutes, which takes 0.25 Mbit/s. The client library
waits 10 minutes for a response.

**Cost.** A client that keeps up 8 kB/s can hold its own share for longer, for at most 1 GiB at that rate.

**Tests.** `SlowLinkTest`: two transfers that finish, and two trickles that are cancelled. `AttemptTimeoutTest` checks the
deadline that a gateway receives with a large part. The change to one part at a time takes a minute to show, and has no
test in the suite. At 0.8 Mbit/s, `submit` sent a batch of 62 MB in 11.5 minutes, and the earlier
client in 12.5, so that run does not show the second limit.

## Small batches

**Found by** an independent test of this fix. With `transfer_timeout_s` at 3 and a link of 1 Mbit/s, 8 batches of 195 kB
failed at every attempt. The client joins them into messages of `StreamJobs` of up to 1 MiB, and that call had no
extension. It now has the same one as other calls, within its lifetime of 10 minutes, and its responses count as
progress. The default is unaffected. The test is `SlowLinkTest.AMessageOfAJobStreamFinishes`.

## The client gives up a slow upload

**Found by** an independent test of this fix.

**How it showed.** With default settings and no fault, 31 MB at 0.7 Mbit/s failed in 3 of 4 runs with "the service was
unavailable for 30 s". So did 6 MB at 1 Mbit/s across gateway restarts 34 s apart.

**Causes.** A trace showed the client cancelling transfers of minutes because one probe had waited 0.6 s in the link's
queue, while the other gateway's last probe had taken 62 ms. And the 30 s counted from a request's first failure, so a
second interruption was final, however long the attempt had been transferring.

**Fix.** Once a payload has delayed a ping by 3 s while the gateway served probes, the link counts as saturated for a
minute. A gateway is then left only after 30 s without a response, or if it closes the connection or cannot serve. And
the failure of an attempt that was transferring to a serving gateway restarts the 30 s, at most 8 times, as a stall does.

**Failed attempt.** Counting only pings that waited long enough to start a probe, 0.4 s, missed transfers at 1 Mbit/s.
A wait of 0.1 s behind 64 KiB now counts.

**Cost.** On a saturated link, leaving a paused gateway takes 30 s instead of about one.

**Tests.** `JobServiceTest.ALateProbeDoesNotCancelASlowTransfer` and
`ASlowTransferBetweenTwoFailuresRestartsTheUnavailableTimeout`.
