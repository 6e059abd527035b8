# The cost of moving bytes

The sections up to "After 0.1.0" describe the first release.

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
missed here by a wide margin (see the figures below), and this machine cannot say what a quiet one at a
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

## After 0.1.0

The figures from here on are from an otherwise idle 8-vCPU AMD EPYC virtual machine with AVX-512 and
ext4 without a journal, unless they say otherwise. A whole cluster ran on it at `full` with resident
keys, at about 2,000 jobs a minute, which is 40% of what one store group and one gateway get
in `full-size` at 20,000. The driver was built so that no tenant uploads a whole keyset.

The first profile, in core-ms per second, set the order of work. Of the stores' 1,021, `pwrite` was 359,
nearly all of it the kernel zeroing fresh pages for the page cache, and OpenSSL was 194. That run cost
the stores 28 ms per job. Later runs of the same build cost 15 to 16.5, presumably because a virtual
machine pays far more for memory that it touches for the first time. Only alternating runs compare.

### Each change alone

One build with a temporary switch per change. Each row turns one off, in three alternating rounds of
14 s. Core-ms per job; the worker's share was not separated in these runs.

| Turned off | Stores | Gateway | Gain |
|---|---|---|---|
| Nothing | 9.6, 10.6, 10.0 | 6.7, 7.0, 6.9 | |
| AES-GCM on VAES | 11.3, 11.2, 11.5 | 7.8, 8.1, 8.0 | 2.4 |
| Direct writes of payloads | 12.5, 12.6, 12.8 | 7.0, 7.0, 7.1 | 2.6 |
| Deferred commits | 11.6, 11.1, 11.5 | 7.1, 7.0, 7.0 | 1.3 |
| No digest of a writer's copy | 10.0, 10.3, 10.4 | 7.3, 7.2, 7.5 | 0.5, and about 0.8 in the worker by its profile |
| `SO_RCVLOWAT` | 10.4, 10.9, 9.9 | 6.9, 7.2, 6.7 | Within the noise |

**AES-GCM.** OpenSSL 3.0 has no VAES code, and Debian's ipsec-mb has. A provider keeps OpenSSL's
handshake and record layer and reaches gRPC too. In core-s per GB, with and without it: frames 0.89,
0.94, 0.97 against 1.58, 1.50, 1.70; gRPC 1.95, 1.94, 1.99 against 2.63, 2.72, 2.79. A tenant's own
client may speak TLS 1.2, whose records the cipher must frame itself, so the provider hands those to
OpenSSL's implementation instead of repeating it. ipsec-mb 1.3 has no VAES code for AVX2, so such
processors gain nothing.

**Direct writes.** The commit thread copies its payloads into one huge page and writes adjacent
extents with one call. The format on disk is unchanged. Keys stay buffered, because many workers read
them. Without the page cache a payload needs a cache of its own, and only the replica that readers ask
first keeps one, until its one read. A wrong guess: `store_benchmark jobs` showed almost no gain, with
22.7, 21.5, 20.1 core-ms before and 20.8, 20.4, 20.5 after at 1.2 MB, and 2.01, 1.98, 1.99 against 1.86,
1.86, 1.87 at 70 KB. Its runs last 3 s and include the client, and we did not find out why it differs.
The scrubber also reads directly now, which was not timed alone. It used to evict every key that it
checked from the page cache.

**Deferred commits.** A commit cost about 0.8 core-ms, and a job caused 6.2.
It now causes 4.2. The first version, with a limit of 20 ms, gained nothing visible. We then noticed
that a client ranks a replica last when its oldest call is 20 ms old, so a deferred write could send the
next read to another replica's disk. The deferral no longer counts toward that age, and it grew to
50 ms in the same step. The third copy of a small result is not deferred, because the two fastest of
three replicas decide a small job's latency.

**No digest of a writer's copy.** The digest exists to detect a corrupt disk. A payload that is still in
the buffer that received it has been on none, and TLS authenticates both links. What is given up is the
detection of a bit flip in the store's memory during those moments. Flips in the gateway's or the
worker's memory were never covered, and the client's checks at decryption remain. This departs from
"every read verifies its digest".

**`SO_RCVLOWAT`.** It stays for bulk transfers, where it is measurable. Core-s per GB before and after:
8 MiB key ranges 1.12, 1.12, 1.05 against 0.96, 0.93, 0.97; 2 MiB frames 1.09, 0.99, 1.10 against 0.98,
0.85, 1.04. Decryption no longer overlaps the transfer, so an isolated 1.2 MB frame takes 1.60, 1.41,
1.56 ms instead of 1.32, 1.13, 1.28. Its p99 in those runs of 300 frames was also worse, 15 to 18 ms
against 4 to 12, which we did not explain.

**Reading an input whose write is in progress.** At first the client retried `NOT_FOUND`. By reading the code, a read
that overtook the write cost three requests and a tick of 25 ms or more, and could transfer the input
twice. The replica now holds the read until the write arrives. Not timed alone.

### Tried without a gain

| Attempt | Result |
|---|---|
| jemalloc for every role, two alternating rounds | Stores 10.7, 11.1 against 11.3, 11.0; gateway 7.5, 7.8 against 7.2, 7.1 |
| gRPC's experiments `tcp_frame_size_tuning`, `tcp_rcv_lowat` and `tcp_read_chunks`, on the shared machine | 4.0 to 5.6 core-s per GB against 4.6 to 4.8, in no consistent order |
| Suspecting the receive buffers of the workers' page faults under key churn | The faults, 460 of 3,070 core-ms per second in `starved`, were in copies and seed expansion into the limb pool, which had just returned pages to the kernel |

### Where that leaves the goal

The roles that move payloads fell from 30 to 21 or 22 core-ms per job on one machine, against a floor
of 6.3. On separate machines the servers other than workers fell from 35 to 37 to
23.9 at 20,000 jobs a minute, and to 19.2 at 30,000. The goal of 15 is missed. The profile is now flat,
and each remaining idea is small. The gains below are estimates from the profile; none was built.

| Idea | Estimated core-ms | Why not |
|---|---|---|
| Frames instead of gRPC between hospital and gateway | 1.5 | A second tenant protocol, with its own quotas |
| One `fdatasync` per commit, with the segment as the log | 1 | Recovery would rebuild index entries from segments. Recycled RocksDB logs, the cheaper route, need a weaker recovery mode |
| Deferring the commits of large inputs | 0.8 | It delays acceptance, and short jobs with it |
| No third copy of a result until anti-entropy | 0.9 | It gains only if results are deleted within 5 s, as in the benchmark |
| A faster digest for payloads | 0.7 | Stores and readers of 0.1.0 could not verify it during a rolling upgrade |
| A TLS record layer of our own, without OpenSSL's two copies | 0.6 | The code would be security-critical |
| Validating a part without parsing its ciphertexts into strings | 0.4 | A second parser of job parts |

All of them together would leave 21 or 22 at 20,000 jobs a minute, with the workers' share.

## The figures of 0.3.0

These are the last measurements of the threaded transport.

### Goals

| Goal | State |
|---|---|
| At most 15 core-ms per job at `full` outside arithmetic | **Missed:** about 27 at 20,000 jobs a minute and 23 at 30,000. Both include about 3.5 for the workers, which was measured on one machine |
| Key transfers at 10 Gbit/s with two cores | **Met** over loopback: 10.6 to 12.6 Gbit/s with both ends and the verification on two cores. That excludes building the resident key, and no physical network was measured |
| Under 10 ms of added latency for a small job | **Missed:** 17 to 23 ms; see [Latency](#latency) |

### Throughput and CPU time per byte

`store_benchmark NAME --size BYTES --concurrency 4 --seconds 2` needs a build with tests, and
`bench/store/compare.sh build` runs more variants. The figures are from loopback on an otherwise idle
8-vCPU AMD EPYC virtual machine with AVX-512. CPU time is that of both ends. Each range covers three
runs, alternating with release 0.1.0.

| NAME | GB/s | Core-s per GB | Core-s per GB in 0.1.0 |
|---|---|---|---|
| `frames`, 2 MiB payloads | 5.0 to 5.5 | 0.89 to 0.97 | 1.72 to 1.88 |
| `grpc`, 2 MiB payloads | 2.2 to 2.4 | 1.94 to 1.99 | 2.61 to 2.81 |
| `keys`: 4 MiB ranges from a store group's page cache | 4.7 to 5.3 | 1.01 to 1.08 | 1.82 to 1.91 |
| The same on two cores, under `taskset` | 2.05 to 2.15 | 0.91 to 0.96 | 1.44 to 1.87 |
| `verified-keys`: also hashed as a worker does, on two cores | 1.33 to 1.58 | 1.24 to 1.48 | |

### CPU time per job

Core-ms per job at `full`, from `core_seconds_per_job_by_role` of
`keylease bench run --scenario full-size --cluster DIR --rate RATE`.

On [separate machines](results-0.3.0/many-machines.md), one run each:

| Jobs a minute | Stores | Gateways | Coordinators | Metadata, with etcd | Sum |
|---|---|---|---|---|---|
| 20,000 | 11.4 | 8.4 | 1.6 | 2.5 | 23.9 |
| 30,000 | 9.7 | 6.9 | 1.1 | 1.5 | 19.2 |
| 20,000, release 0.1.0 | 20 to 21 | 10.5 to 11.1 | 1.8 to 1.9 | 3.0 to 3.2 | 35 to 37 |

On the 8-vCPU machine, with one store group on its one disk, one gateway, one worker of seven threads,
and four tenants whose slices were all resident. `--rate 1800` gave 2,100 to 2,200 jobs a minute for
20 s. Each range covers three alternating runs, with `perf` sampling half of each. The marginal cost
is the slope from 730 jobs a minute to that rate.

| Role | Release 0.1.0 | Now | Marginal, 0.1.0 | Marginal, now |
|---|---|---|---|---|
| Stores | 16.0 to 16.5 | 10.2 to 11.2 | 14.1 | 8.4 |
| Gateway | 8.8 to 9.1 | 7.4 to 7.6 | 8.6 | 7.0 |
| Worker, outside arithmetic | 4.9 to 5.2 | 3.5 to 3.8 | 4.7 | 3.3 |
| **The three that move payloads** | 29.7 to 30.7 | 21.2 to 22.5 | 27.5 | 18.7 |
| Coordinators | 6.1 to 6.4 | 6.2 to 6.5 | 4.5 | 4.7 |
| Metadata, with etcd | 21.7 to 22.0 | 17.9 to 18.9 | 10.7 | 8.8 |

At this rate few jobs share an etcd transaction, so the last two rows are far above those of a busy
cluster. The worker's share is the samples of its other threads, plus hashing, protobuf and sockets on
its compute threads. It omits those threads' copies of the input and the result.

### Profile

The same three runs, by `perf record -a -g`, in core-ms per job.

| Where | Stores | Gateway | Worker |
|---|---|---|---|
| Sockets, with the wake-ups that they cause | 1.7 | 1.7 | 1.0 |
| TLS | 1.3 | 1.1 | 0.6 |
| gRPC and protobuf | 0.2 | 1.2 | 0.5 |
| SHA-256; in the stores, the scrubber's | 0.5 | 0.8 | 0.3 |
| Copies | 0.9 | 0.7 | 0.2 |
| RocksDB | 1.5 | | |
| `fdatasync` | 1.0 | | |
| Other file I/O | 0.7 | | |
| The rest of the kernel, mostly thread wake-ups | 0.7 | 0.7 | 0.3 |
| Allocation and the rest of the standard libraries | 1.1 | 0.8 | 0.3 |
| Keylease's own code | 0.5 | 0.4 | 0.3 |

### Roofline

The average job there has an input of 1.03 MB and a result of 0.41 MB. So 4.7 MB cross links between
servers, 1.4 MB cross the hospital's link, and 3.3 MB reach disks in 4.2 commits.

| Work | Unit cost on that machine | Core-ms per job |
|---|---|---|
| TCP, 10.9 MB summed over the servers' ends | 0.21 core-s per GB and end, for plain sockets | 2.3 |
| AES-GCM, the same bytes | 0.11 core-s per GB, from the profile | 1.2 |
| SHA-256, 1.4 MB | 1.2 to 1.3 GB/s | 1.1 |
| Disk writes and `fdatasync` | As in the profile | 1.7 |
| **Floor of the payload path** | | **6.3** |

The payload path takes 3.4 times its floor. No entry of the profile is above a tenth of the total.
Much of the rest is per request and per commit, in threads that wake with cold caches, and it shrinks as the rate
rises. The sections above have what each change gained.

### Latency

The median job of an idle cluster on the 8-vCPU machine, with two workers and five jobs a second. Each
cell lists three alternating runs of 67 jobs. The host's speed drifted, so compare within a position.

| ms | Compute | Release 0.1.0 | `early_start=off` | Default |
|---|---|---|---|---|
| Rolling sum at `model-1024` | 0.3 | 42.6, 23.1, 16.6 | 27.7, 23.2, 18.7 | 22.7, 17.4, 18.3 |
| Risk score at `full` | 99 to 117 | | 162, 144, 165 | 154, 137, 159 |

The small job waits for four durable steps in turn. On that machine a write to a store group takes 2.3 to
3.7 ms and an etcd transaction 3 to 5 ms, which is over 10 ms together. One `fdatasync` takes only 0.44 ms:
the rest is threads and processes waking each other. [The journal](small-job-latency.md) has the
designs that would remove a step.

## Connections and copies on the runtime

A client opens up to four connections per server for
small calls and four for transfers of 512 KiB or more, each only when the others are busy. All but
the first close after 30 s without a call.

Inside a process a payload is one reference-counted buffer. A gateway copies an input out of gRPC's buffers, and once
more to validate it. It passes a result to gRPC without a copy.

Each end of a frame link copies a byte three times: to or from OpenSSL's record buffer, a 256 KiB
ciphertext buffer, and the socket. A store copies a payload once
more, into an aligned buffer for the disk. A receiver sleeps until most of a large frame has arrived.

| What | Bound |
|---|---|
| Unfinished requests of one connection | 64 MiB, each counting as at least 16 KiB. The server then stops reading |
| Unsent responses of one connection | 1 MiB, with the same effect |
| A call without a response | 5 s, plus 1 s per 4 MiB outstanding. Its connection then fails |
| A link to the coordinator without a message | 10 s. Each end sends a heartbeat every 0.4 s |

## Frames, work per byte and flow control

A frame is a call identifier, a protobuf header of at most 64 MiB and a raw payload of at most
512 MiB. A node serves both protocols on its one port, and tells them apart by the first byte. The
certificates and checks are the same: a node verifies the name of the node that it meant to reach, and no call
or connection outlasts a certificate.

Under OpenSSL 3.0, on a processor with VAES and AVX-512, `keylease` and `keyleased` run the AES-GCM of TLS 1.3 on
Intel's ipsec-mb library. FIPS mode and the Python package use OpenSSL's own code.

| Bytes | Links crossed | Hashed by | Disk writes |
|---|---|---|---|
| Input | To the gateway, two stores and the worker | Gateway, worker | 2, direct |
| Result | To three stores, the gateway and the hospital | Worker, gateway | 3, direct |
| Key upload | To the gateway and three stores | Gateway, twice | 3, buffered |
| Key fetch | From a peer or a store | Worker | 0 |

The first read of an input or a result normally comes from a store's memory, and the reader verifies its
digest either way. While fewer than 256 jobs are open, an input or result of up to 32 KiB also travels with
its task or report, which saves a read.

With the tuning entry `gateway.forward_inputs=on`, a gateway sends an input of 128 KiB or more to one store, which
forwards it to the second. Use it where the gateways' links are the limit.

A job has four durable steps: input, acceptance, result and outcome.

Frames that are queued in one iteration of the event loop, or during a write, share TLS records and a system
call. Nothing waits for a timer, so batching costs an idle job no time.

A server stops reading a connection that has 64 MiB of unfinished requests or 1 MiB of unsent responses. A call without
a response fails its connection after 5 s, plus 1 s per 4 MiB outstanding.

`store_benchmark frames --size BYTES --concurrency N` measures a link, and needs a build with tests.
