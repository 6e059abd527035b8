# Idempotency keys and resumed runs

After a restart nothing matched a job to its request, and an upload that was killed at 80% was sent again in full.

## Where the key's job is recorded

| Option | Outcome |
|---|---|
| A file in the home | Rejected: a second host or a read-only home would make a second job |
| An object in the stores, from the key to the job | Rejected: concurrent writes of different content can leave the replicas in disagreement, and it needs its own deletion and backup |
| A table in the coordinator | Rejected: a new durable record for what the job table already does |
| **The job identifier is an HMAC of the key** | Chosen. The coordinator already accepts an identifier only once, for ever |

- Such an identifier has no time. It starts with `ffffffff`, which no watermark reaches, and the client sorts it
  into `job list` by its acceptance. Its costs: an admission reads the stores, a deleted job's tombstones of about
  50 bytes never merge, and each retention sweep lists all keyed jobs.
- The header has a second HMAC, of the key, the circuit version, the records and their labels. The coordinator
  compares only that for keyed jobs, so the job stays the same across generations and plans.
- A failed job must not use up its key, or `--immediate` would. The HMAC includes an attempt number, and a client
  takes the first attempt that has not failed. Outcomes are final, so all hosts agree.
- A timeout does not cancel a keyed job. Another host may wait for it, and a timeout that is shorter than the job
  would otherwise never let it finish.

## Resuming an upload

The admission outlives its client by five minutes, and its prefix holds the parts that a gateway has validated. The
gateway lists them, confirms two copies of each, and signs new tokens. A batch that is encrypted on the fly skips
those parts; a batch file compares their digests. Tokens in the home would need a writable home and an `fsync` per
part. The first version resumed nothing, because gateways were not allowed to list inputs and the listing's errors
are ignored; the test that counts encrypted parts showed it. A run without a key is a new job, since recognizing it
would link jobs.

## Overlap

Within one job, encryption overlaps the upload, and the download overlaps decryption and writing. Reading does not
overlap the upload, because every part's header has the record count and the labels' commitment, and evaluation starts
at acceptance. Splitting a `run` into several jobs would remove both waits, and its one job identifier with them.
`run_many` is that pipeline: all its stages overlap. [client-throughput](client-throughput.md) has the times.

Identifiers now wait in an encrypted spool like the numbers, and their file is written piece by piece in the same
format. `job result` still loads saved labels whole.

## asyncio

A thread per call was ruled out, and so were C++ threads that call back into Python: they need the GIL, and SEAL's
callbacks would outlive their call. `AsyncClient` runs the blocking steps of the same C++ classes on a small pool,
and waits for outcomes on an `eventfd`. A stop token travels beside the deadline, and ends a call in progress; a
retry that is waiting for its backoff notices it at its next attempt. Calls other than waits for jobs, such as
`get_plan` and an upload of several parts, occupy a thread of the pool.

A plan is reused for at most 1 s. Reusing it until a refusal would save a call, but an idle scorer would then send
records under a secret that was retired as compromised.

The tests of this entry use new interfaces, so they were not seen to fail against an earlier release.
