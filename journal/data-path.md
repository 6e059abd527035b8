# The cost of moving bytes

## Problem

Outside arithmetic, a job at `full` should cost the servers 15 core-ms, and about 6 MB cross links
for it. Earlier measurements put gRPC with TLS at 3.7 core-seconds per GB, which alone exceeds that.
The floor here is AES-GCM, at 3.5 GB/s per end in OpenSSL 3.0, plus the kernel's TCP: about 1.1
core-seconds per GB. The kernel has no TLS offload.

Every figure below is from a 32-vCPU virtual machine shared with compilers and other clusters, at load
averages of 27 to 135 and without hardware counters. Variants ran alternately, three times each.
Differences under about 20% are noise.

## Frames instead of gRPC, for stores and between workers

`bench/store/compare.sh`: 32 calls in progress, four gRPC channels, CPU time of both ends, and both
with the process settings below.

| Payload | gRPC | Frames |
|---|---|---|
| 1 KiB, core-µs per call | 401, 513, 587 | 11, 13, 13 |
| 128 KiB, core-s per GB | 7.3, 6.5, 8.5 | 2.1, 1.9, 1.7 |
| 2 MiB, core-s per GB | 5.2, 4.6, 5.6 | 2.3, 2.1, 2.1 |

The first row flatters frames: gRPC made unary calls, and a batching stream would close much of that
gap. The other rows decided it. All but one link of an input and of a result end at a store, so this
departs from "gRPC on every link". The tenant API and all control traffic stay on gRPC, and the gRPC
variant remains only as a benchmark.

A connection has one thread. An event loop would need fewer, but with a thread a handler can read a
file or verify a digest in place, without two more hand-offs.

## Each change

| Change | Before | After | Verdict |
|---|---|---|---|
| malloc keeps freed buffers; gRPC at 2 MiB, core-s per GB | 9.6, 7.7, 9.4 | 5.2, 4.6, 5.6 | The profile had shown page faults |
| The same, frames | 2.3, 2.2, 2.2 | 2.3, 2.1, 2.1 | No gain |
| Abseil's deadlock detection off (Debian builds it on); gRPC at 1 KiB, core-µs | 441, 561, 738 | 401, 513, 587 | 9 to 20% in each pair |
| An isolated frame is sent by its caller; 16 KiB at 500/s, core-µs | 578, 628, 575 | 572, 501, 506 | Median latency 0.84–0.99 ms to 0.72–0.77 |
| Inputs go to two replicas; disk bytes per input byte | 4.15, 4.14, 4.12 | 3.19, 3.41, 3.21 | Hedging still sent many third copies |
| The hedge delay follows recent latency; the same ratio, not alternated | 3.19, 3.41, 3.21 | 3.09, 3.15, 3.11 | |
| Reads stream from the file, and large buffers get huge pages; 50 MiB ranges, core-s per GB | 3.0, 4.2, 3.4 | 2.4, 4.5, 2.5 | Unclear. Kept because it bounds a store's memory |
| The same at 4 MiB | 2.8, 2.7, 4.7 | 3.5, 2.5, 2.6 | No gain |

Not timed alone: the gateway validates parameters once per plan and moves the payload instead of
copying it; cursors are not synchronized; large writes start their writeback at once.

Inputs on two replicas have a cost. Under overload they outlive the 5 s delay of anti-entropy, which
then fetches the third copy at a higher price than sending it at first.

## All of them together gained little

A cluster with two tenants at `model-2048` and 12,000 jobs a minute, in core-ms per job. "Before"
already had frames and segment files, and the builds also differ in other roles.

| Role | Before | After |
|---|---|---|
| Stores | 5.5, 7.0, 7.3 | 5.7, 6.0, 5.6 |
| Gateways | 3.0, 3.3, 3.5 | 3.3, 3.2, 2.6 |

Our guess had been that bytes dominate. At these rates events do. One 16 KiB round trip between idle
threads costs 500 core-µs on this machine, against 12 for a small call in a burst, and a job's store
operations cost 9 to 14 core-ms at 100 jobs/s but 2.5 to 3.9 at 1,000. The profile at the low rate is
flat: `fdatasync` 25%, and the rest scheduling, interrupts and cold caches. So the 15 ms target is
missed here by a wide margin (docs/data-path.md), and this machine cannot say what a quiet one at a
high rate would do. By bytes alone we estimate 14 to 17 ms.

## Considered and not built

- **Running a job while its input is stored.** It would save one of four durable steps, but a job
  would start before it is accepted, which the generation change relies on not happening.
- **Syncing the index and the segment at the same time.** It would save one of two syncs per commit,
  but recovery would have to verify the last commit's content.
- **Direct I/O with a cache of recent payloads.** Buffered writes and reads are a quarter of a store's
  profile at `full`, so this is the next thing to try.
- **A faster digest for inputs and results.** SHA-256 is about 2 ms per job at `full`, and one kind of
  reference for all objects is simpler.

## CPU per job on separate machines

On the shared machine, at about 20 jobs a second, the servers other than workers used 93 to 106 core-ms
per job at `full`: stores 29 to 36, gateways 12 to 13, coordinators 11 to 13, metadata 38 to 45. Much of
that was idle cost. In `full-size` on separate machines the sum was 72 at 2,000 jobs a minute, 47 at about
7,000, and 35 to 37 at 20,000. Stores and gateways, whose cost follows the bytes, are 31 of those, so the
goal of 15 needs cheaper bytes or fewer links, not a higher rate.
