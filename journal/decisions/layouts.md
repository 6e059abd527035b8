# What a job carries

## Problem

With hybrid keys and fitted scales, a job's bytes cost about as much as its arithmetic, and on separate machines the
links were full before the workers were. The mean job of the benchmark carried 1,025 kB in and 410 kB out. The target
was 550 kB together, and ten times the records per core-second for a risk score on a million records.

## Gains, each by itself

Kilobytes in + out, calculated from compiled plans under the benchmark's distribution of record counts. The serialized
sizes equal the calculated ones in the tests.

| Step | Risk | Matrix | Rolling | Deep | Mean job |
|---|---|---|---|---|---|
| `full`, whole results | 1,311 + 410 | 389 + 410 | 205 + 410 | 2,970 + 410 | 1,025 + 410 |
| Compact results alone, at `full` | 1,311 + 139 | 389 + 227 | 205 + 292 | 2,970 + 250 | 1,025 + 203 |
| `auto` with compact results and coefficients | 600 + 130 | 42 + 69 | 33 + 73 | 2,253 + 258 | 512 + 116 |
| With repeated inputs | 423 + 119 | 42 + 69 | 33 + 73 | 2,253 + 254 | 433 + 111 |
| The same, on 20 of the benchmark's own tenants | 432 + 122 | 42 + 81 | 33 + 73 | 2,253 + 254 | 437 + 115 |

The first four rows are for six seeds of the compiler's sample circuits. Lanes, which came to `full` later, raise the
risk score's result there from 139 to 221 kB, because its slots then no longer repeat.

## Compact results

The search takes the fewest bytes over both bit counts. An error of c1 is multiplied by the secret, so c1 keeps about
6 more bits at N = 4096. A result rarely fills its prime, so the worker first multiplies it by an integer.

- Wrong at first: that multiplier took the scale of a result below 1 above the prime, where SEAL refuses to decode. It
  is now limited outside the catalog. This was found by reading, and the test checks the scale, not SEAL.
- A client of 0.3.0 cannot parse the format, and states no batch size. Such a request keeps whole results.
- Results on several primes are not rounded, and inputs in slots are not rounded: that saves 1 to 2% on several primes.
- In slots, a flipped bit of coefficient 0 of a serialized c0 shifts every slot by one real number. Only a known answer
  or the range shows it. Every other coefficient also changes the imaginary parts.

## Coefficients

| Option for an R x R block | Keys at R = 16 | Outcome |
|---|---|---|
| Hoisted automorphisms, then the weights (prototype) | 15, 1.5 MB | Key noise limits the safe output count to 2^19 |
| Weights, then one automorphism each (prototype) | 15, 1.5 MB | 5.5 times faster than slots at `full` |
| Weights, then Horner's rule (chosen) | 1, 0.1 MB | One more division per step. 2.5 to 3.5 ms for the benchmark's matrix |

One key per stride lets each batch class take its own stride: a tenant's matrix has 0.3 MB of keys over all classes.
A plaintext of one step has up to R² nonzero coefficients, so the plan stores each block of weights once and the worker
derives the R plaintexts.

The first design had a known-answer record as the check. It would miss a flipped bit in c0, which in this layout changes
one record and no other. The checksum record costs the same one index and covers all records. Three details:

- The sum is modulo the prime, so it needs no headroom.
- Without the pseudorandom signs, the sum over 4,095 records would read mostly one frequency of the secret, and its
  noise would have the tail of a product of two Gaussians.
- The tolerance grows with the root of the record count, up to about 1.6 deviations of the added noise at 4,095
  records. A smaller change passes.

The checksum record makes 256 records take a stride of 8 instead of 16, and twice the bytes of c1.

### Faults found by the fault check and the cryptography review

- **Workspace.** The one stage held up to 96 MiB of constants. A 64 x 64 matrix for 513 to 1,022 records needed 79.4 MB, and
  a task has 50.3 MB on a minimum worker. A cap on constants alone was not enough: without any, parts of 8 MB needed up to 55.7 MB.
  The blocking now bounds the whole task of one chunk, and a part has only as many chunks as fit.
- **Short output blocks.** A result fills the prime, so the checksums were the only check. A flipped bit of c1 adds a multiple of
  the ternary secret, whose signed sum may cancel. With one column, 152 of 2,000 flips gave accepted wrong rows at 1 record and 41 at
  1,000 records; with two columns 5, with 16 none. A wrong key passed in 9 of 20,000 trials. Now at least 26 coefficients of guard
  records must be zero within the bound, which by calculation misses with probability 3^-26. Blocks of 49 columns need no guard record.
- **A complex sum over the batch, in slots.** One range check on one slot accepted a wrong key in 27 of 3,000 trials, and in
  300 of 1,000 at `max_records` 1. Whole results would not suffice, because a fitted scale also fills the prime, and not every
  layout has slots that repeat. The verifier bounds every slot by half of the modulus, so the client checks their root mean square.
  For n uniform coefficients that passes with the volume of the unit ball over 2^n: 2^-18 at 16, and 2^-49 at the 32 that now travel.

The guard records raise the matrix product's input from 38 to 46 kB at 60 records, and from 156 to 164 kB at 250.
Each fault has a regression test that failed before its fix.

## Repeated inputs

The prototype omitted coefficients and extended the trace by hand. Here a rewrite repeats the input and divides the
weights, so the existing planner emits the longer sum and the existing verifier bounds it. Up to 64 records of a risk
score take 147 kB instead of 586, for 1.7 ms more by the cost model (5 ms of 16 on a heavily loaded machine).
Only steps of four are tried, which share their other keys with the full layout.

It does not help the deep network, whose steps would all change with the record capacity: 500 MB of keys per class.

## Columns

Also a rewrite, into nodes of length 1. One feature per ciphertext wastes the imaginary parts, and bytes are what
limit a large batch. A pair per ciphertext halves them for one conjugation. The first version lost its pairs whenever
no fitted chain was found, and carried 2,275 bytes per record of 26 features; pairs made it 1,138, and a fitted chain at
N = 16384 made it 975.

One job of 262,128 records of 60 features on a local cluster, alternating twice with 0.3.0 at `full`. The figures are
core-seconds from empty caches, on a shared machine of 32 cores.

| | Load | Workers | Stores | Gateways | etcd and coordinators | All servers |
|---|---|---|---|---|---|---|
| 0.3.0 | 80 to 90 | 121.7, 120.2 | 16.4, 19.1 | 8.0, 7.6 | 18.2, 19.4 | 164, 166 |
| Columns at N = 32768, 688 MB | | 8.2, 11.5 | 6.2, 13.7 | 3.5, 3.2 | 3.3, 4.1 | 21.2, 32.6 |
| 0.3.0 | 50 | 81.9, 79.1 | 11.7, 12.2 | 5.9, 5.8 | 8.9, 8.7 | 108, 106 |
| Columns on the fitted chain, 608 MB | | 6.2, 5.6 | 6.9, 6.4 | 2.4, 2.1 | 1.7, 1.5 | 17.2, 15.6 |

The last pair gains 6.3 and 6.8 times, short of ten. The workers gain 13 to 14 times, but stores and gateways now take
over half of the time, at 14 to 15 ms per MB.

[cost-by-circuit.md](cost-by-circuit.md) has the later figures, with one conjugation per chunk.

Not built: folding the weights into the inputs' scales. It would save a prime, but leave the server only additions.

## Folded inputs

Real slots make coefficient N - i the negative of coefficient i, so half of an input's bytes carry nothing. The client
subtracts coefficient N - i of c0 from coefficient i and sends the first half. The worker adds the ciphertext to its
conjugate, which gives the same sum as with all of c0. The folded c0 is a public function of the ciphertext.

| Option for the deep network | Input | Cost |
|---|---|---|
| Whole | 2,253 kB | |
| **Folded** | 1,127 kB | One conjugation on 11 limbs: 96.6 to 102.4 ms estimated, and 14 MB of keys |
| Pairs | The same as folded | Needs a narrowing matrix, which this circuit lacks |
| Repeated, for a small batch | Down to 35 kB | 500 MB of keys per batch class |

The mean job's input falls by about 110 kB, for about 0.6 ms of arithmetic (calculated). The division after the conjugation
has more noise than an encryption, so the compiler keeps the unfolded plan where that would cost a limb.

## The workers' workspace

A task of the risk score in columns needs over 120 MB, and one in interleaved slots 46 to 52. So a worker with an explicit
workspace of 64 MiB ran small batches and refused large ones.

| Option | Outcome |
|---|---|
| Cap every plan at the minimum workspace | Impossible: one record of the deep network needs about 110 MB. It would also forbid columns |
| Shrink every part that can fit the minimum | Lowers `max_records` up to four times on clusters that have no limit |
| **The gateway compiles for the largest explicit budget** | Only such clusters change. The default budget never refused these jobs |

A budget that is given only on a worker's command line is unknown to the gateways, unless `max_workspace_bytes` states it.

## Unused columns

Trees are padded to equal shapes, and repeat their comparisons. The split now skips elements that no output reads, takes a
selection for the selected node, and shares equal nodes; its limit rose from 4,096 to 8,192 nodes. 20 trees of depth 5
then fit columns: 5.2 instead of 142 estimated core-seconds per 10,000 records. 100 boosted trees still take interleaved slots.

## Implementation details

`measure_compiler random --parameters auto` draws a quarter of its circuits affine, starts a quarter with
dot products, and plans a quarter for a million records. It counts the circuits that ran in each layout.

## Rules of each layout

### Interleaved slots

With B records per ciphertext, slot s holds element s / B of record s mod B, so a rotation by a multiple
of B never crosses records. Each vector is padded to a power of two and repeated over the slots. B is the
slot count divided by the longest padded vector.

Unused record indices hold a **known-answer record**, which lies within the declared ranges where the outputs
change fastest. The client checks its result. A plan for a batch of several ciphertexts reserves one index
in each, if it has at least 8. Where a result may have no known answer, the worker verifies all its constants before it reports.

### Compact results

A result on one prime travels as coefficients that are rounded to the fewest bits that still meet
`max_error` and a safe output count of 2^30. The stated bound and deviation include this rounding.
If the result repeats over the slots, under `auto` on any primes, c0 has only the coefficients of one repetition. The client
refuses a ciphertext with other coefficients than its plan selects, and never decodes the omitted ones.
At least 32 coefficients travel, and the root mean square of all slots must be below half of the modulus.
That rejects a wrong key even for an output of one number.

A plan for a fixed parameter set and an unknown batch size keeps whole results.

### Shorter inputs

Under `auto`, a real input may be **folded**: it sends half of c0, and the worker adds the ciphertext to its conjugate.
An input that only dot products read may be repeated over the slots that a small batch
leaves empty. Its c0 then has only the coefficients of one repetition, and the dot product's sum over
all repetitions cancels the others.

### Coefficients

With a stride of R, coefficient rR + e holds column e of record r, less the center of its range.
Weights are integers, and the plan has one prime. A chunk sends and receives only the coefficients of
c0 that its records use; inputs are rounded too.

| Map | R | Computation |
|---|---|---|
| Rolling sums, convolutions, single dot products | The input's length | One product with a polynomial |
| Any matrix | A power of two, smaller for larger batches | Per R outputs, R - 1 key switches with one key |
| Any matrix, for thousands of records | 1 | Scalar multiples |

A circuit whose `max_error` needs more than the prime's 50 bits takes slots. The stride and the size
of a part are chosen so that a task fits the minimum workspace of a worker.

A **checksum record** follows each chunk's last record. With it, the sum of the records, each with a
pseudorandom sign, is a known answer modulo the prime. The signs and the answer depend on the chunk's
index. The client checks the same sum of every output column, within the bound plus 13 deviations of
the sum's noise. That rejects a wrong key, a misplaced ciphertext and a change in any one record.
A change in c1 can cancel in a few such sums. So if an output's ciphertext has fewer than 49 columns, **guard
records** of zeros follow the checksum record, and the client checks at least 26 of their coefficients.

### Columns and segments

Both are rewrites of the circuit into shorter nodes. In columns these have length 1, so every slot
is a record. An input that at most four matrix rows read has two elements in each complex slot. A
circuit of more than about 4,000 weights keeps interleaved slots. Segments fill the slots, less what a window reads
of the next segment, which takes one more limb. The products of a matrix's pieces share one sum of rotations.

### Measurements

From `build/tests/bin/measure_compiler batch-sizes`, on the benchmark's circuits. Each cell has the kB
of input and result. The last column is for a full chunk of the plan for a million records.

| Circuit | 1 record | 60 records | 250 records | Bytes per record |
|---|---|---|---|---|
| Risk score, 26 features | 147 + 105 | 147 + 105 | 293 + 126 | 930 + 17 |
| Matrix product | 2 + 16 | 46 + 40 | 164 + 110 | 623 + 249 |
| Rolling sum | 2 + 18 | 60 + 115 | 250 + 486 | 936 + 1,655 |
| Deep network | 1,127 + 254 | 1,127 + 254 | 4,506 + 1,016 | 17,900 + 4,000 |

The compiler charges 12 ms per MB of input and result when it compares layouts.
