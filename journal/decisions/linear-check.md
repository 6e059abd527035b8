# One checked run instead of two

## The problem

[Computing every task twice](../bugs/worker/running-task-bit-flip.md) halved the main job's rate: a `secure` job took 145 core-ms of a worker, against
73 before. The kernels are near their roofline, so the time could only come back by doing less. Two runs also miss a defective core, which repeats its error.

Dropping the protection is no option. Of 20,100 flips in unprotected tasks of a prototype, 13,530 were harmless, 2,387 failed on the server, 4,175 reached
the client's checks, and 8 were silently wrong, all of them means, at 1.3 to 15 times the bound. They came from general registers, the parsed plan and the mask's encoder.

## Options

| Option | Outcome |
|---|---|
| A checksum for each NTT and limb | Two unfused dot products add 22 to 25% to an NTT, or 10% to a risk score, before any check of key products or keys |
| Evaluation at one point | An NTT point sees 1/N of the residues, and other points do not respect X^N + 1 |
| A redundant prime | Values wrap modulo Q, so it predicts nothing across a basis conversion |
| Known answers, and only the cheap steps twice | The client catches 21% of flips, which would stop being reruns. Full batches double, stored plans stay exposed, and a bootstrap makes noise plausible |
| A canary key | It tests other data, so it misses transient flips |
| **One random linear identity for the whole task** | 1.09 times an unprotected run on the benchmark's mix, against 2.37 for two runs |

The prototype, on one thread of a shared Xeon:

| Circuit | Unprotected, ms | Two runs | Check | Build, ms | Check, MB | Keys and constants, MB |
|---|---|---|---|---|---|---|
| Risk score | 23.6 | 2.22 | 1.09 | 43 | 10.1 | 33 |
| Matrix product | 7.6 | 2.43 | 1.18 | 12 | 3.4 | 19 |
| Rolling sum | 0.85 | 1.99 | 1.80 | 0.2 | 0.1 | 0.03 |
| Deep network | 237 | 2.43 | 1.07 | 512 | 54.5 | 646 |

The checksums of keys and constants alone cost up to 0.43 of a run. A changed key breaks the identity, so a checked run omits them.

## The identity

A plan is linear except at its remainders (the digits of key switches, and divisions), its tensor products and its masks. Give each limb a vector of
weights w, and let F(x) be the sum over the primes q of <w, x> / q modulo 1. Draw random weights for the outputs, and pull them back through the transposed steps.

Let a remainder r = x mod D receive the weights G. Split G D into an integer V and a fraction f. Then r G = x V / D + (r / D) f modulo 1. V continues backward into x, and only f is
stored: one double per coefficient, however many primes, keys and diagonals use the remainder. A product's operands get new random weights, and the product satisfies
sum (a0 + a1)(b0 + b1) = sum (c0 + c1 + c2). A cubic is [one such product](lazy-kernels.md#changes). Each residue is loaded once for all of these sums, or a flip between two loads would escape.

An error e shifts the identity by F(e), a uniform multiple of 1 / q. The smallest built-in prime has 23 bits, so a fault is missed with a probability of about 2^-23.
Uniformity after the rounding of G D is a model: the residuals of 13,351 detected flips in the prototype had the median 0.25 and the minimum 1.3e-5, and without a
fault the largest was 2^-42. The tolerance is 2^-31 rather than the prototype's 2^-34, because one sum now covers all chunks of a task. It adds 2^-30 to the miss probability.
Custom primes of 20 to 22 bits would be up to eight times worse, so such plans keep two runs. A second, independent check would square the probability, at twice the memory.

Both rules for masks come from failures of the prototype. Two identical encodings let 17 of 8,000 defects reach the client, and a negated one none. Without a
comparison of the two encodings, a sparse operand hid 4 of 5,567 effective flips from the product's relation.

## Where the transposed plan comes from

| Option | Outcome |
|---|---|
| A second interpreter of the instructions, as in the prototype | 738 lines that repeat the control flow of the executor and of the evaluator. Each new instruction needs both |
| The executor as a template over a symbolic evaluator | One executor, but a second evaluator with all its rules for bases, lifts and digits |
| **Record a real run** | Each `Polynomial` carries a `Trace`, as a tensor does in automatic differentiation. The evaluator reports five kinds of step |

The executor did not change, apart from its masks. Tree ensembles and bootstraps were written at the same time, and their plans passed the check at the first attempt; raising the modulus took six lines.
Chunks of different tasks that share a step need no special case, because each polynomial names its own observer. The terms are added as 64-bit fixed-point numbers, so threads may add them in any order.

Recording costs no run of its own. The task that builds a check records its first run, transposes the tape in slices of a few milliseconds, and makes its second run under the new check. The checksums that follow any
second run then also cover what the build has read. So a check is cached only after it has accepted a run that is known to be right.

The first plan was to treat a mismatch in that trial as "this plan has no transpose". A defective core has the same symptom, so `HasTranspose` lists the instructions instead, and every mismatch is a fault.

An identity for each step would need weights for every value between two steps, an estimated 260 MB for the deep network instead of 55. So one identity covers the task, in two sections: one that repeats for each chunk, and one for
the batch. The chunks' sums need no check of their own, because all chunks have the same weights.

### Separate identities, for merged jobs and bootstraps

Neither is built. A repeated part with fixed steps, such as a merge by addition, can be a further section. A part that varies by job, or a bootstrap that recurs in one plan, should be a `LinearCheck` of its own. Two
checks need no common weights: let the consumer read F of the value first, and the producer afterwards. A flip at any time then shows in at least one of them. Until then, each bootstrap of a plan has its own weights, so at N = 65536 such a check exceeds the size limit, and the plan keeps two runs. [relu-networks](relu-networks.md#time-and-keys) has the sizes for a network. [segment-checks](segment-checks.md) later built such checks for each recurring key switch.

## What the identity does not cover

| Value | Protection in a single run |
|---|---|
| The input's bytes | Parsed twice, with the digest verified in between. Compact limbs get weights on their coefficients, which also covers the parser's NTT |
| Intermediate values | Read twice |
| Record counts | Each mask and result takes one count from each of two copies |
| Rounding, packing and messages | Serialized twice. Whole limbs enter the identity from their packed bytes, because a flipped bit above a residue's width changes its neighbor's bytes but no 52-bit product |
| Scales and tags | Compared with the plan and the inputs |
| The plan, and the tables after a mask | Their checksums |

## Which tasks get a check

Clinical models have far larger checks than the benchmark's circuits: 89 MB for the forest, 211 for Framingham, 435 for ASCVD, 640 for MELD and 1,144 for the ReLU network, built in 0.6 to 8.4 s. Below a hit rate of 47%,
a check costs more than two runs. So a check is built at its third use, takes at most a third of the tasks' workspace, and never evicts a key. If it is evicted before three more uses, the required count doubles. It must also be [worth its memory](workspace-policy.md). A plan that is used once or twice costs what it did.

## After a fault

Two runs detect a single flip with certainty. The check's misses stay within the 2^-40 of the noise bound only while fewer than one task in 130,000 has a fault, so a worker enforces that rate with a probation of
that many tasks under both protections. It counts only faults that it has found in its own memory or arithmetic: a tenant can cause `DATA_LOSS` with a wrong record count, and must not suspend a worker.

A suspension is timed, and doubles, instead of lasting until an operator acts. If the check itself had a bug for one plan, a permanent suspension would let that plan remove every worker.

## Tests

- 2,600 random plans, cut into random tasks, with every key storage, primes of 23 to 60 bits and up to two parts: no false alarm. Of 5,200 flips, 2,143 were detected, and the rest changed no byte. The same holds for 14 plans that earlier releases stored.
- Three broken builds fail their tests: without the product's relation, without the comparison of masks, and without the verification of keys after a build.
- They found [two flips that two runs had missed](../bugs/worker/flips-that-two-runs-missed.md).

## Fault injection

`inject_faults --flips 1400 --defects 200 --seed 2` on the benchmark's three smaller circuits and a mean, and a tenth of that on the deep network. A fifth of the trials hit the
task that builds the check. In 230 further trials the timer came too late to flip anything.

| Site | Identical bytes | `DATA_LOSS` | Another error | Crash or hang | Wrong or unreadable |
|---|---|---|---|---|---|
| Cached limb | 425 | 374 | 0 | 0 | 0 |
| Defective multiplier | 236 | 584 | 0 | 0 | 0 |
| General register | 426 | 80 | 3 | 291 | 0 |
| Heap byte | 653 | 105 | 3 | 28 | 0 |
| Heap object | 381 | 132 | 14 | 273 | 0 |
| Stack | 648 | 42 | 2 | 106 | 0 |
| Task limb | 361 | 358 | 0 | 0 | 0 |
| Vector register | 634 | 171 | 0 | 0 | 0 |

The 22 other errors looked like bad inputs, so they would have failed their jobs. An error must therefore recur in a second run now. With that, 5,497 further flips gave
1,388 times `DATA_LOSS`, 0 other errors and 0 wrong or unreadable results.

## The gain in a cluster

`bench run --scenario secure --rate 12000 --warmup 12 --duration 20 --seed 7`, on 32 AMD EPYC vCPUs without AVX-512. No job was wrong, failed or refused.

| Median and range of three alternating runs | Verified jobs a minute | Worker core-ms per job | All servers | p50 | p99 |
|---|---|---|---|---|---|
| Two runs of every task (ee4a5542) | 4,470 (4,130 to 4,690) | 170 (156 to 173) | 206 (191 to 209) | 19 s (19 to 23) | 35 s (33 to 41) |
| Linear checks (33524aaf) | 9,760 (9,570 to 10,370) | 80 (77 to 84) | 101 (97 to 106) | 0.43 s (0.35 to 0.44) | 9.8 s (9.2 to 12.9) |

The check alone takes a worker's time per job to 0.47 of what it was. `linear_check_fraction` was 0.95 to 0.98, so some builds fall into the measured period. The rate overloads two runs, and is about the
limit with checks: one of the three runs missed the p99 limit of 10 s. The highest rates were not searched, and `crowded`, `scarce` and `long-tail` were not measured.

## Where a loaded worker's time goes

One worker of four cores on a shared Xeon served 1,500 `secure` jobs a minute for two tenants, all under checks, at 31.9 core-ms per job in one run. In its profile, key products took 30%, NTTs 29%, basis
conversions 8% and the check's own kernels about 6%. No checksum, page fault or allocator function reached 0.4%. So on that machine neither new pages nor checksums cost much.

The question was why a loaded worker had taken 60 to 73 core-ms for arithmetic of 26. The guesses were new pages, caches, shared cores and checksums. On the EPYC machine above, the likely answer is none of
them, but the instruction set: it has 512 KiB of L2 per core and no AVX-512, so it runs the AVX2 kernels. That showed only when a probe for shared cores died of an illegal instruction.

- A risk score took 48 ms on an almost idle cluster with one tenant, and 51 to 56 ms at full load with ten. On the Xeon with AVX-512 it took 27.
- At full load, the arithmetic kernels took 85% of the workers' samples, the operating system 2.5%, the check's products 2.4%, and checksums 0.5%.

Shared cores and memory bandwidth remain unmeasured. The deep network took 420 to 460 ms at full load against 149 for the one idle tenant, but each tenant has its own shapes, so that is no like comparison.

## Rules in 0.5.0

The third task of one plan and keyset, with at most 10 minutes between uses, builds the check. That takes about two more runs. A check
takes 10 to 50 MB of workspace, or up to 1 GB for a clinical model. It evicts no key, and outlives its keys' eviction. If it is
evicted before three uses, its next build waits for twice as many tasks. A task keeps two runs if

- its keys are streamed, or its constants do not fit in the workspace;
- its check would exceed a third of the tasks' workspace, as for a tree ensemble in columns;
- its parameters have a prime of fewer than 23 bits, which no built-in set has.

| What both protections rely on | Check |
|---|---|
| Fetched inputs, values, plans and keys | Their digests, or a provisional job's CRC |
| The cached plan | A checksum, verified after each task |
| A plan, key or constant that enters the cache | It is built twice, and the checksums are compared |
| The encoder's arithmetic | The second encoding of a constant or mask is of the negated values, and compares its FFT with that of a multiple. So a defective core does not repeat its error |
| The job's record count | Inputs, intermediate values and results each carry it |
| An error that would fail the job | It must recur in a second run, unless the task is streamed |
| A merged task's members, masks and paddings | The table of members is held twice, and each mask and padding is encoded from both. One check serves any members, and each result satisfies it separately |
| The result | It is serialized twice, and its digest is verified again once it is stored |
