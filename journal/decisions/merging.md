# Jobs that share ciphertexts

## The problem

With [one checked run](linear-check.md), `secure` reached 1.7 times the rate of b65e0cf8, and the target was 6. The kernels are near their roofline, but most slots are empty.
These figures are from prototypes on b65e0cf8, with one run per task, on one thread of a shared Xeon.

| Circuit | Core-ms | Share of `secure` | Use of the slots |
|---|---|---|---|
| Risk score | 19 | 33% | The sigmoid has 165 records in 8,192 slots |
| Matrix product | 4.4 | 4% | 1 of 63 to 256 of 499 records |
| Deep network | 160 | 62% | Half of the records, and no imaginary parts |

One record of a clinical model costs as much as 500: 490 core-ms for Framingham, 980 for ASCVD, 1,850 for MELD, 310 for the forest and 3,400 for the ReLU network.

## Ways to merge

| Way | Gain in the prototypes | Cost |
|---|---|---|
| **Addition.** Clients encrypt their records less the known answer, at an offset of their own | 7 for 8 clinical jobs of one record, and 22 to 46 for 64 | No key and no level. Offsets pack large jobs poorly, and collide if a batch is submitted again |
| **Rotation.** The worker moves each input to a multiple of 8 | Deep network: 1.7 for two jobs of 31 records, 4.6 for eight of 7 | Seven keys, and 6% of a lone run per job |
| **During dot products.** The weights also select each job's slots | Risk score: 1.9, 2.8, 3.7 and 4.1 for 4, 8, 16 and 32 jobs | One key switch per job, and 10 more bits in the weights |
| Two jobs in one slot's real and imaginary parts | 1.6, calculated | One job's magnitude amplifies the other's noise. Rejected |
| Monomial shifts | | They mix the jobs' slots, and unmixing costs a level. Rejected |
| Padding without a mask | | It hides other jobs by only 4.6 bits. Rejected |

No timer delays a job. In a simulation of `full-size`, waits of 50 ms to 5 s lowered the core-ms per job only while cores were idle: at the highest rate they changed 9.6 to between 9.6 and 8.8.

## One representation

| Option | Outcome |
|---|---|
| The worker rewrites the plan for each set of members | The verifier would never see the program that runs |
| Instructions for merging and splitting in the job's own plan | A lone risk score keeps its lanes and a merged one does not, so one list of outputs cannot describe both. Every reader of stages would need cases |
| A plan for each count of members, with fixed steps | One check each, but two deep networks would pay for seven rotations |
| **Nested plans, with stages for each position** | Chosen |

A merged plan has the shape of a statistic over a batch whose chunks are jobs: stages that run for each member, sums, and stages that run once. So the executor gained one line, and the
caches of keys and constants, the stages' memory figures and the client's description of outputs serve unchanged. The three ways differ only in data. Addition has one position without stages. Rotation has a stage for each
position. Dot products give each position a value of its own, and fill vacant ones with a copy of the first member, because zeros may be out of range.

The split is code, not instructions, because its mask depends on the job and its padding on the attempt. The client divides by the rounded mask, which it derives with the encoder's own
transform. Counting that rounding in the bound instead would cost 2^-13.8 of the output's magnitude at a capacity of 2,048. A platform whose `cosl` differed in the last bit could round one coefficient the other
way, which changes a result by 2^-20 of its magnitude; that case is not tested.

A task's members are ordinary tasks, and no message carries a position. The scheduler and the worker call the same `MergeGroup`, so a member that is late or invalid costs nothing but its own run.

## What the review of the prototype found

| Finding | Design |
|---|---|
| 237 of 5,000 flips in the padding's FFT passed the client's checks, at up to 536 times the bound | The padding is expanded and encoded twice, once negated. The run adds one copy, and the identity takes the other as an input. Two runs share the attempt's seed |
| With a position that changed between merge and split, a full risk score accepted its neighbor's scores: an error of 0.99 against a bound of 0.00083 | The table of members exists twice. The check takes its sections, masks and tags from the second, and the tables are compared last. An input's tag binds its offset and width, and the worker verifies that ranges are disjoint |
| A client that writes into another job's indices changed that result in 120 of 120 trials | Only jobs of one certificate merge |
| The steps vary with the members, so checks would multiply | One check for each merged plan, with sections |
| A resubmission without merging would reveal a failed check | `merge_jobs` is a standing setting, and nothing is rerun because of what a client has decrypted |

Zeros decrypt to the first known answer. A range therefore holds the second, or a member that was lost would get plausible rows.

## The check of a merged task

The check has a section for each position, one for the shared stages and one for the split. The members' sections get the weights of their sum, as the chunks of a batch do, so any set of members adds up. Each
split begins with a product, whose operand has random weights that the shared section has pulled back once. So each split closes an identity by itself: members, plus shared stages, plus that split.
No weights are stored between the sections.

A check is recorded from one real run, which need not have every position. That run also passes zeros through the vacant positions. They add exactly nothing, so the second run must still give the same bytes.
This is why a position's stages may add no constant.

Running the merges and splits twice would have been simpler. It would double each job's key switch, which is the largest cost of a merged risk score, and miss a defective core there.

## Fault injection

`inject_faults --merge --flips 1400 --defects 100 --seed 2`, on three circuits with three members each: one layer of the deep network (rotation), a sigmoid beside a polynomial (addition, two inputs and
outputs), and a risk score (dot products). A result must have the bytes of the job alone, or of some subset of the members. In 160 further trials the timer came too late.

| Site | Identical bytes | Detected | Crash or hang | Wrong or unreadable |
|---|---|---|---|---|
| Cached limb | 155 | 425 | 0 | 0 |
| Defective multiplier | 17 | 283 | 0 | 0 |
| General register | 323 | 69 | 188 | 0 |
| Heap byte | 357 | 156 | 65 | 0 |
| Heap object | 300 | 101 | 179 | 0 |
| Stack | 419 | 66 | 95 | 0 |
| Task limb | 262 | 305 | 0 | 0 |
| Vector register | 444 | 131 | 0 | 0 |

Earlier campaigns found three faults, none of which the tests at `model-256` had shown.

- [The members of a failed batch ran again on the defective core](../bugs/worker/failed-batch-ran-on-defective-core.md).
- [The relation of a mask repeated the product's own multiplication](../bugs/worker/mask-relation-repeated-the-product.md).
- Two of 4,000 flips of heap bytes hit the run's pointer to the job's plan. Both tables then gave the same wrong width, and the client refused the stored results. The first guess was that the paddings' seeds had
  shifted; printing the flip's offset showed the pointer. The run now compares its references with the caller's at the end. That flip gave 41 wrong results in 44 trials before, and none in 43 after. Neither did 2,770 other flips in that object.

The injector also had a false alarm. It expected at most one member to leave, but a flip in the first range makes all later members leave. In 3,000 flips of heap objects that happened twice, and the remaining result passed the client's checks.

Four broken builds fail their tests: with one encoding of the padding, and without the comparison of masks, of the tables, or of ranges.

## On a cluster

These are single runs on a busy machine, without a baseline, so they show no gain. Every result was verified.

| Load on one worker | Jobs per task | Worker core-ms per job |
|---|---|---|
| Risk scores of one tenant, in overload | 31 | 9.8 |
| Deep networks within the benchmark's mix, two tenants, in overload | 1.8 | |

In the first, the shared stages took 53% of the worker, the splits 21%, and parsing and adding the members 12%. Of the splits, masks took 4.4 points, paddings 3.6 and serialization 4.3. Cached masks would save about 1% of
`secure`, and were not built. The deep network remains the largest cost: a quarter of its jobs fill a ciphertext, so no packing can give it more than about 1.9.

## The highest rate

Three alternating searches of `secure` on 32 AMD EPYC vCPUs without AVX-512 IFMA, with probes of 20 s and steps of 12%. No result was wrong.

| | Highest rate | Worker core-ms per job | `jobs_per_task` | `linear_check_fraction` |
|---|---|---|---|---|
| b65e0cf8 | 7,840; 7,840; 7,840 | 114; 121; 124 | | |
| e03765df | 22,400; 22,400; 20,000 | 43; 42; 48 | 1.69; 1.70; 1.66 | 0.94; 0.97; 0.88 |

That is 2.9 times, and the step size allows 2.6 to 3.2. **The target is 6.** With the linear check alone, earlier searches on the same kind of machine had given 12,960 (12,000 to 16,326) at d29f18c3,
against 7,558 (5,144 to 8,163), or 1.7 times. The rest comes from all three kinds of merging, the victim cache and the new job path together; their shares were not measured.

The failing probes at 25,088 and 28,099 still had a p50 of 0.38 to 0.43 s, so they failed on the tail. Which jobs were late was not recorded. The other roles took 1.1 to 4.0 core-ms per job each. Batches
stay small: even at 54,000 offered, a task held 4 to 7 risk scores or 1.8 deep networks. The real ring and weighted keys are not built.

## Rules in 0.5.0

A plan may carry **merged plans**, which compute several queued jobs in one set of ciphertexts. A job then owns a **range** of record
indices: its records, and at least one known answer if they leave room. Except for dot products, the client subtracts another known answer, which the worker adds
to the inputs' sum, so every slot is in range.

| Kind | For | A job's range | Most jobs | Further keys |
|---|---|---|---|---|
| Dot products | Functions of dot products of the inputs, such as a logistic model, for a batch of one chunk. Preferred where it applies | The whole chunk. Masked weights move each job's dot product to a range of its own, for one key switch per job | 4, 8 or 16, up to a record's slots, and 32 for an expensive function | A few |
| Addition | Over 128 records per ciphertext, several inputs, trees | The client takes consecutive ranges from a random start. Jobs that overlap, such as copies of one batch, take different tasks | 64 | None |
| Selection | One input, and up to 128 records per ciphertext | The input repeats it, and has one more limb. A mask keeps it at any even offset | 64 | None |
| Rotation | The same, without a spare prime | The worker rotates it | 8 | 7 |

The **split** multiplies the outputs by a mask of a job's range, divides to one prime, and pads the other slots with random
values as large as the outputs. The client divides by the rounded mask, which takes 16 to 22 bits of modulus.

The bound and `safe_output_count` include the merge of the most jobs, the split, and what rounded masks leave of other jobs' records. A lone job has the same program and bound.
With dot products, each job count has its own, and the verifier checks that only that rounding mixes jobs.

| `merge_jobs` | Jobs merge |
|---|---|
| Absent | If the estimated time of a lone job rises by at most 20%, and that of a job in a full task falls by at least a third |
| `true` | If any parameters have room for the mask, even a larger ring |
| `false` | Never |

They never merge with statistics of a batch, `publish`, bootstraps, the coefficient layout, or fewer than 8 records per ciphertext, and by addition only up to 1,024 records. A tenant whose keys
do not suit a merged plan gets an unmerged one until `keys extend`. `circuit compile --records N` reports `max_merged_job_count`.
