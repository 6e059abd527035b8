# Refusals on `StreamJobs` starved a gateway

**Found by** a review of [the submission queue](../coordinator/overload-lowers-throughput.md), which streamed calls bypassed.

**How it showed.** One tenant sent invalid submissions on 64 streams per gateway. The gateways lost their links to the coordinator, and
the test of another tenant's jobs failed after 80 s. The client library does not cause this: after a refusal it uses unary calls.

**Cause.** Each iteration of the loop served a whole message of every stream.

**Fix.** Before a stream reads its next message, it takes one turn in `SubmissionQueue` for each 32 calls that have failed. The other
tenant's jobs then took 0.1 to 0.5 s.

**Rejected** without a prototype. A turn before each call would hold requests that no quota counts, and split the batches of
successful calls.

**Cost.** None for a stream whose calls succeed. Those, and a stream's first message, take no turn.

**Test.** `StreamRefusalTest`, which fails without the fix.
