# Less work for networks with bootstraps

## Problem

In [`national`](national.md), a ReLU network's job of 1,024 records took 115 to 160 core-seconds, and missed its limit of 120 s. The aim was a third of that. **It is missed: see [Results](#results).**

The plan estimates one run of one chunk at 14.4 s. That is the limit of this plan for 1,008 records, and the job took four such runs: two chunks, each twice.

| Part of a chunk | Estimated s | Recurs in a chunk |
|---|---|---|
| The transforms of 7 bootstraps | 5.0 | 3, 3 and 1 times, by level |
| 14 cosines | 3.1 | 6, 6 and 2 times |
| The steps' polynomials | 4.4 | Each twice, but a relinearization with one key on one level up to 42 times |
| Matrices, with 512 diagonals | 1.9 | Only their rotations |

On 4 threads of a loaded Zen 5 with IFMA, the job took 115 core-seconds, twice the estimate. NTTs had 35% of the samples, basis conversions 12%, key products and seeds 14%, element-wise passes 13% and the kernel 6%. Encoding had
about 5%, so caching the constants, which was a lead, could not gain much.

## Checking instead of repeating

A [linear check](linear-check.md) of the whole task would take gigabytes, and pays only from a plan's fourth task on one worker. In `national`, a tenant's network runs every two minutes, so a check must pay within one task.
A build costs about two runs of what it covers.

| Option | Cost, relative to two runs | Outcome |
|---|---|---|
| One check for a bootstrap, tried in a second run of its first use; the rest twice | 0.84 (calculated) | Too little |
| One identity with shared weights for equal parts, recorded in a run without arithmetic | About 0.85 in the first task, and 0.56 if cached (calculated) | The matrices' weights cost more to build than to run twice |
| **A check for each recurring run of linear instructions, with fingerprints between them** | 0.66, by the schedule's estimate | Chosen |

The unit that recurs is not the bootstrap but the key switch. The weights of a relinearization with its rescale depend only on the key and the level, so 52 checks cover the chunk.

- A value's **fingerprint** is the dot product of each limb with one random table. Each value has an expected one.
- **A sum** needs no pass: its fingerprint follows from the plan's multipliers. That is a second implementation on purpose. Following the evaluator's own calls would share a flipped multiplier with it. A product is read once, for its relation and for the
  fingerprints of its operands and results.
- **A segment** closes the usual identity by itself. Its outputs get multiples of the table. So do most of its inputs' limbs, which are then not read at all.
- **The first segment of a kind does not run again.** The recorder keeps its fractions and a copy of its inputs, and the new check evaluates them afterwards. A fault that reaches both the tape and the data fails the later segments, of which there are at least two.
- **The rest runs twice**, one instruction at a time. Its operands are verified between the two runs. Earlier, a flip could follow the verification and reach both runs. That reading also tests the range, because IFMA ignores a residue's upper 12 bits and additions do not.
- A check trusts the keys and constants that it was built from, so the task verifies their checksums at its end, as a second run does.

Nothing is stored in the plan, so the plans of earlier releases gain too. A task's miss probability is now the check's 2^-23, where two runs caught a flip with certainty. In exchange, most of it now detects a defective core.
On probation, the task runs twice, the second time in segments.

The schedule takes the checks that save the most per byte, within half of the spare workspace, and frees each after its last use.

| Memory for checks, MB | 100 | 200 | 300 | 410, all that pay |
|---|---|---|---|---|
| Estimated cost for one chunk | 0.87 | 0.74 | 0.67 | 0.66 |

Scheduling takes 4 to 7 ms. A task whose estimate exceeds 0.9, or whose keys are streamed, still runs twice.

### Fault injection

`inject_faults --segments` hits a network's first two tasks at ring degree 256. Two seeds gave:

| Site | Identical bytes | `DATA_LOSS` | Another error | Crash or hang | Wrong or unreadable |
|---|---|---|---|---|---|
| Cached limb | 334 | 366 | 0 | 0 | 0 |
| Defective multiplier | 6 | 194 | 0 | 0 | 0 |
| General register | 416 | 66 | 0 | 218 | 0 |
| Heap byte | 605 | 32 | 2 | 61 | 0 |
| Heap object | 455 | 62 | 6 | 177 | 0 |
| Stack | 577 | 27 | 0 | 96 | 0 |
| Task limb | 39 | 661 | 0 | 0 | 0 |
| Vector register | 587 | 113 | 0 | 0 | 0 |

The other errors were [an older bug](../bugs/worker/flip-in-a-plaintexts-header.md). A third campaign, after its fix, did not finish in time.

## The plan

Both changes use the same keys, and a design keeps them only if it still meets `max_error`. Workers and clients of 0.5.0 ran the new plan, and a new worker ran the old one, on the breast cancer data.

- **One level for all bootstraps.** Those to 11 and 12 primes now give 13, and their polynomials drop the excess. That adds about 2% to a run, but three uses of a check hardly repay its build, and seven do.
- **Pairs of results.** Two blocks of a layer are the real and imaginary parts of one sum. A layer of 64 has 64 diagonals and 16 key switches instead of 128 and 22, and the first has 32 and 11 instead of 64 and 19. The encoding's share of the bound rose from 9.3e-5 to 1.2e-4.
  - Pairing the operands instead saves as much only with eight baby steps, which need a key that tenants lack.
  - An operand's imaginary part would reach the other result, so each is first added to its conjugate. Bounding that part in every activation's certificate would save those two switches.
  - X^(N/2) is not the imaginary unit here: its sign alternates by slot, and so by record. X^(N/4) + X^(3N/4) is i √2 in every slot, and the weights absorb the factor.

Together the estimate fell from 14.41 to 14.13 s. The matrices run twice, so they count double.

| Considered | Why not (all calculated) |
|---|---|
| Six bootstraps | Each ReLU would lose about 2.4 bits, and the approximation already takes 69% of `max_error` |
| Signs with a least ratio below 0.1, or of degree 31 | At most 3.5% more bits per level |
| A cosine of degree 7 with four double angles, where a bootstrap needs little precision | 2% of a chunk |
| Two forward factors, for one more level per bootstrap | 6%, with new keys and 250 MB more constants |

## Threads

A lone task took 20.3 s for 45 core-seconds in loops on 4 threads. Timers in the compute queue showed 12,855 loops, one per 1.3 ms. Its own thread spent 2.9 s waking the helpers, 1.9 s waiting for the last of them, and 3.3 s outside any loop, a third of that in the encoder.

A helper that has worked now polls 200 µs for the next loop, and leaves at once when a task needs its thread. The task's thread polls as long for the end of a loop. An operation's constants are encoded in parallel. Other polling times were not measured.

## Results

One build had a switch for each change. Six clusters ran at once, each on its own 4 cores of an otherwise idle EPYC **with AVX2 only**, with one worker of 4 threads and 4 GB of workspace. So the variants ran side by side rather than
alternately, and shared the memory's bandwidth. Each ran `keylease run --check` twice, first from empty caches. These are medians and ranges of three runs, and no result left its bound.

| `national`'s network, cumulatively | 1,008 records, cold: core-s | Seconds | Then 1,024 records: core-s | Seconds |
|---|---|---|---|---|
| Before | 144 (141 to 161) | 59 (56 to 66) | 225 (221 to 235) | 71 (70 to 75) |
| The plan | 142 (139 to 157) | 58 (55 to 63) | 217 (210 to 229) | 69 (66 to 74) |
| Segment checks | 104 (103 to 107) | 45 (45 to 47) | 187 (180 to 187) | 72 (69 to 73) |
| Polling and parallel encoding | 105 (98 to 108) | 41 (37 to 41) | 190 (186 to 192) | 64 (64 to 65) |

| Three random layers of 100, not tuned to | 3 records, cold: core-s | Seconds | Then 900 records: core-s | Seconds |
|---|---|---|---|---|
| Before | 76 (73 to 79) | 33 (30 to 34) | 193 (175 to 203) | 66 (58 to 69) |
| All changes | 60 (46 to 68) | 24 (18 to 28) | 127 (107 to 138) | 41 (34 to 46) |

**The job of 1,024 records takes 0.85 of its core-seconds there, and the others 0.66 to 0.79.** That is less gain than the estimate of 0.66. The old job's two tasks took only 112 core-s each, against 144 for a cold one alone. Why was not measured: two
concurrent tasks wake fewer helpers and may share steps, while two new ones may not fit the workspace together. The plan's own gain is within the ranges. On the loaded Zen 5 with IFMA, that job took 100 core-s before, in one run, and 56, 61 and 71 with segment checks.

Polling shortens a job by a tenth, and adds up to 2% to its core-seconds. A small `secure`, with one worker at 1,500 jobs a minute, ran alternately on a heavily loaded machine. A job took 21.8 to 22.6 core-ms without polling, and 20.1 and 22.0 with it.
**Its p99 was 1.36, 1.41 and 1.49 s without, and 1.63 and 2.71 s with it.** Those few runs cannot tell a cost from the load. `crowded` and `long-tail` were not run.

## What stands in the way

**The second chunk.** 1,024 records of 64 units need all 65,536 slots of a bootstrapped pair, in every layer. A known answer tests a ciphertext only if it passes through it, so each needs further slots, whatever the layout. The last 16 records therefore cost a whole chunk.

| Option | Cost of the job (calculated) | Why not |
|---|---|---|
| One ciphertext per layer for a last chunk that is at most half full | 0.84 | The transforms do not shrink, and a plan would need two programs |
| Also sparse slots for it | 0.75 | Another set of keys |
| Five passes for four layers, with 16 records held back in each | 0.63 | Every pass needs the highest precision, and the weights would differ by record: 130 MB of plan |
| No known answer in a full chunk, but an interval check of each block's sum of \|z\| in spare output positions | 0.5 | It shows a corrupt step, but no wrong weight or wrong plan, and it reveals hidden units. That is a weaker protection |
| The encrypting client computes the answers of 16 of its own records, and they travel in spare positions | 0.5 | The only one that keeps the protection. It needs a new plan format and client, and the weights, which a subscriber lacks |

**The builds** take about a tenth of the new task. Parts of two chunks would cost 0.61 instead of 0.66, but would halve an idle pool's parallelism. A cached check would cost about 0.58, but its 400 MB would displace small jobs' checks that save far more per byte. Neither is built.

**The arithmetic.** A warm chunk takes about twice its estimate, in the [same kernels](bootstrap-evaluator.md#roofline-and-tuning) as before: a limb of 512 KB leaves the L2 cache between all phases.
