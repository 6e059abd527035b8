# The slots of merged tasks

## The problem

At [saturation](saturation.md), a deep network's task held 2.8 jobs and a risk score's 13 of 16. The guess was that known answers were the cause: a job of 64 records takes 66 of 128 indices, so two of them never share a ciphertext.

**That guess explains the smaller part.** A log of every task in the simulator, for `secure` in a slight overload, gave these shares of used record indices or positions:

| | All tasks | The hottest tenant | The four coldest |
|---|---|---|---|
| Deep networks | 0.75 | 0.93 | 0.45 to 0.63 |
| Risk scores | 0.61 | 0.98 | 0.21 to 0.51 |

Cold tenants' batches left after 0.3 s, although they were meant to yield for 2.5 s. A light flow's task is promoted after 0.3 s behind a backlog of short parts, and a promoted batch does not yield. The hottest tenant's
risk scores are such a backlog. So the yielding ended exactly when the pool was saturated, and the smaller batches then lengthened the backlog.

## Options

The highest simulated rate of `secure` with `--compute-factor 3`, after 150 s of warm-up, to within 1.5%. One seed; each row includes those above it.

| Change | Jobs a minute | Core-ms of arithmetic per job | Deep jobs per task | Risk scores per task |
|---|---|---|---|---|
| Before | 37,700 | 23.0 | 2.82 | 9.4 |
| A yielding batch is not promoted | 41,200 | 21.5 | 3.09 | 12.1 |
| **The oldest job, and then the widest** | 41,200 | 21.3 | 3.14 | 12.0 |
| **Risk scores may yield for the whole 2.5 s** | 41,800 | 20.7 | 3.22 | 14.2 |
| A limit of 4 or 6 s instead of 2.5 | 42,500 | 20.9 | 3.22 | 15.1 |

- Never promoting a yielding batch failed the test that one tenant's backlog delays no other: a light tenant waited 1.4 s instead of under 0.5, to give the backlog 7% of the pool. So **yielding batches are still promoted while that would take at most a tenth of the cores.** At 42,000 a minute
  this gave the same jobs per task as never promoting, for two seeds.
- The limit was 25 times a lone job's time, about 1 s for a risk score. It is now 25 times the merged task's, which keeps it short for scale models.
- The longer limits were rejected. They gain under 2%, and light tenants pay for them in every overload.

With the chosen rules, a second seed rose from 39,100 to 44,800. `scarce` at 300,000 and `noisy-tenant` kept their p99.

## What limits the packing

A range of a deep job was rounded up to an even width, which selection does not need. It is now the records and one known answer, so the mean width is 33.5 instead of 34 [calculated].

Tasks now use 0.89 of their indices, and the hottest tenants' 0.86 to 0.94, which is what bin packing allows: two jobs of 52 indices leave 24. These would get the rest, and were not built:

| Option | Why not |
|---|---|
| No known answer for a job of half a ciphertext | It is the real ring's only redundancy against a defect that repeats |
| One known answer for all members | 64 + 64 + 1 still exceeds 128 |
| A job continues in a second ciphertext, and its result is the sum of two masked outputs | Each mask's rounding would put 2^-15 of another job's outputs into the job's own slots, where no padding can hide them. Two result ciphertexts avoid that, but change every client |
| A real ring of degree 65536, for 256 records | One digit in every layer would save 30% of the key products per record. But every input doubles, and a lone job takes about 1.7 times as long [calculated] |

## The deep network's limbs

A rotation reads digits × (data + special primes) limbs of its key, twice. The table has those products for the five layers, from the first. Times are the compiler's estimates for the merged plan of one tenant.

| Pool of `real-32768` | Bits | Limbs per rotation | ms | Key MB |
|---|---|---|---|---|
| 16 × 50, 27, 29, as in the cyclotomic ring | 856 | 48, 32, 16, 12, 8 | 111.9 | 601 |
| 16 × 50, 30, 38 | 868 | 48, 32, 16, 12, 8 | 111.6 | 603 |
| 16 × 50, 32, 36, or 15 × 50, 28, 44, 46 | 868 | 36, 30, 16, 12, 8 | 107.3 | 531 |
| **15 × 50, 32, 36, 38** | 856 | 36, 30, 16, 12, 8 | 106.8 | 522 |

A layer spends about 100 bits: 36.5 for each of two factors of its cubic, and 27 for its weights. The fourth cubic from the end needed 430 bits, one more than the old pool had on nine limbs. It took 450, and every level above paid for that.
Now the first layer has 568 bits, and the other 288 suffice for two digits. Of 32 pools, this one was also among the best for `max_error` from 0.0001 to 0.01 and for four layers, where it saves up to 8%. The inputs shrink by 5%.

**The measured gain is small.** A checked task of four jobs took 0.97 of its time with AVX2 on a busy Zen 5, as the median of 81 alternating pairs with quartiles of 0.94 and 1.00. An earlier 31 pairs gave 1.02. The first layer's weights now multiply 18 limbs instead of 16. The pool was kept for its smaller keys.
`inject_faults --merge --circuits deep_network --records 30 --flips 280 --defects 20 --seed 5`, whose ranges have an odd width, gave 115 detected faults, 33 crashes and no wrong or unreadable result.

**Eleven limbs are out of reach.** One limb less in each rotation's data and special primes would save a further 12% of the key products and about 14% of the NTTs [calculated]. The five rotations would need 6, 7, 8, 9 and 13 bits less, from the last.

| Source of bits | Gain | Outcome |
|---|---|---|
| A coarser mask in the split, under a padding 32 times the output's range. Random padding has small coefficients, so it needs almost no modulus | 6, once | Tried by lowering the mask's scale: it removed no limb but the last layer's, and none of the risk score's |
| Other shares of the noise for keys, rescales and weights | | Six settings gained under 1% |
| One tail bound for all rescales together, instead of 65 deviations for each | Up to 0.5 per layer [calculated] | Not built. The variance that `safe_output_count` allows is then the limit, and the rescale before each rotation would double it |

The risk score's merged plan has one key switch per job, which its layout cannot avoid, and ten relinearizations for the task. By count, the switches take half of its NTTs, the sigmoid 30% and the splits 20%. Its pool is that of stored keys, and was not changed.

## On a cluster

`bench run --scenario secure --seed 7 --rate 24000,44000 --warmup 6 --duration 13` on 32 AMD EPYC vCPUs, before and after all changes of this entry, alternately. The table has the second rate, which overloads both. No result was wrong.

| | Worker core-ms per job | Deep jobs per task | Risk scores per task | Under a check |
|---|---|---|---|---|
| Before | 37.4, 30.7, 29.4 | 3.02, 2.92, 3.02 | 12.7, 12.8, 12.7 | 0.95 to 0.97 |
| After | 30.0, 27.6, 27.1 | 3.19, 3.26, 3.26 | 14.0, 13.9, 14.0 | 0.95 to 0.97 |

That is 0.90 and 0.92 of the time in the last two pairs. The host withheld CPU time during the first. These runs are too short to be warm, so they include the builds of checks, and the highest rate was not searched.

**What stands in the way.** Perfect packing would give 3.8 deep jobs and 16 risk scores per task, for about 11% more [calculated]. Beyond that the plans have no limb or key switch to spare, and only faster kernels help.
