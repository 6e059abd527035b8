# Held inputs: the gateway's and the worker's part of a provisional job

[flat-shard.md](flat-shard.md) has the shard's part.

## Problem

A waiting job wrote its input to two stores, committed its acceptance, and had a worker read the input back. Its result then went to the stores, and from there to the gateway.
That is four durable steps in series. The mean job's 304 kB in and 112 kB out became 1.5 MB sent, and the input was hashed three times with SHA-256.

## Design

A job is accepted only once a submission returns its record, and a waiting submission returns with the outcome. So nothing is promised while it runs, and the gateway's memory suffices.

1. The gateway computes a CRC-32C over the job's identifier and input, validates the input, and asks for admission with a ticket.
2. The scheduler sends the task to a worker as before, and the shard tells the gateway which worker that is.
3. The gateway sends the input there. The response carries the result, while the worker also stores it.
4. The gateway returns those bytes only if their SHA-256 is the committed one. Otherwise it reads the stores, as when a duplicate submission has won.

The shard can answer step 1 with an ordinary admission at any time. The gateway then **promotes** the job by the ordinary path. It hashes first and checks the CRC afterward, so a bit
that has flipped in its memory gets no valid digest.

| Event | Effect |
|---|---|
| The client's wait ends, 3 s pass, the run fails, or another call names the job | The shard asks for the promotion |
| The client disconnects | The gateway continues to the acceptance, so that usage counts the run |
| An exchange fails | The gateway asks for the promotion |
| An exchange fails that began 2 s after the worker's first failure | The scheduler evidently still reaches that worker. The gateway stores all inputs for 30 s |
| The worker has no memory for the input (32 MiB per thread), or lacks it for 2 s | The task fails, which promotes the job |
| Storing the input fails | The run may have finished meanwhile, so the gateway looks the job up before it reports the error |

## Options

| Question | Rejected | Built |
|---|---|---|
| The task's route | Through the gateway, as in the prototype. It needs a second route for cancellations and retries, and a rendezvous for merged jobs | Tasks stay on the scheduler's link, and only payloads take the new one. Members of a merged task can then come from any gateways |
| The input's digest | SHA-256 at 1.18 core-ms per MB, once in the gateway and twice in the worker | CRC-32C at 0.20 or less, which detects every single flip. By those unit costs it saves 0.9 core-ms per mean job |
| A wrong checksum on the worker | Counting it as the worker's hardware fault, which would put healthy workers on probation for one gateway's memory | Only a change after the first verification counts |
| An unreachable worker | Suspending held inputs at any failed exchange. Each crash of one worker in 1,000 would move the whole load to the stores | The rule above |
| Memory pressure in the gateway | Promoting jobs. A call's request stays charged until its response either way | Inputs above 8 MiB are never held, and the tenant's quota refuses further calls |

**Wrong guess:** that a store verifies the digest that it is given. It does not, so promotion has its own check.

## Measurements

A prototype without gRPC, validation and key leases took these core-ms per job, cumulatively:

| After | `tiny` at 180,000 a minute | Its p50, ms | Mean job at 12,000 |
|---|---|---|---|
| Flat records | 1.12 to 1.31 | 50 to 98 | 8.2 to 9.3 |
| Direct payloads | 0.99 to 1.13 | 49 to 65 | 7.7 to 8.8 |
| Provisional jobs | 1.01 to 1.05 | 25 to 29 | 7.0 to 7.2 |

Direct payloads and provisional jobs are one mechanism here, so they cannot be measured apart. [gateway-loop.md](gateway-loop.md) has the figures of the real programs.

## Tests

`ProvisionalJobTest` runs the real servers in the simulator. It crashes the gateways after the first event of one job, the second of the next, and so on, with and without a promotion.
It then checks every result, the audit log and the usage. It also covers duplicates, a client that disconnects, and cut links. Half of the simulated histories' submissions wait,
and a quarter wait so briefly that they are promoted while they run.

## Rules in 0.5.0

A job of one part and up to 8 MiB whose client waits is **provisional**: its gateway holds the input in memory under a CRC, sends it
to the workers that the scheduler chooses, and gets the result back. Once the result is on two stores, one commit accepts and finishes the
job. If the gateway crashes before that, nothing was promised, and the client repeats its submission. The gateway **promotes** the job, by step 2,
after 3 s, when the client's wait ends, when the run fails, or when another call names the job. Idempotency keys, published outputs,
and a plan whose jobs have lately been that slow take step 2 at once.
