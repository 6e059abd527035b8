# Review of the engine and of placement

Model-reviewed: a model that wrote none of the code read the changes from 0.1.0 to 8e6ee7e in
`src/{ckks,compiler,client,worker,placement,cli}`, `python/` and `bench/`, and their `.proto` files. It
read only part of the NTT passes and of the tests, and not `bench/store`. No person has reviewed it.

No wrong result, broken format or exceeded budget was found. Two defects were in the suite runner, and
the rest were gaps in the checks and errors in the documents.

## The error-bound check

`measure_compiler random`, on seeds that had not been used, with the evaluator and compiler of 99ef64b.
Of 58,800 circuits, 46,921 compiled and ran under encryption, 28,886 of them with digits of two primes
and 29,171 with a random keyset. **None exceeded its bound** or read a key outside its requirements.

| Instruction set | Parameters | First seed, count | Ran | With two-prime digits | Largest error over its bound |
|---|---|---|---|---|---|
| AVX-512 IFMA | Drawn | 9400000, 20,000 | 16,405 | 10,217 | 1.0000 |
| | `small` | 9900000, 2,000 | 1,136 | 546 | 0.9772 |
| | `medium` | 9600000, 600 | 450 | 252 | 0.9794 |
| | `full` | 9100000, 250 and 10200000, 350 | 498 | 322 | 0.9768 |
| AVX2 | Drawn | 9500000, 20,000 | 16,398 | 10,338 | 1.0000 |
| | `small` | 10000000, 2,000 | 1,115 | 495 | 0.9773 |
| | `medium` | 9700000, 400 | 309 | 165 | 0.9753 |
| | `full` | 9200000, 120 and 10300000, 180 | 249 | 143 | 0.9775 |
| Portable | Drawn | 9000000, 12,000 | 9,813 | 6,111 | 1.0000 |
| | `small` | 10100000, 600 | 311 | 149 | 1.0000 |
| | `medium` | 9800000, 150 | 115 | 78 | 0.9764 |
| | `full` | 9300000, 50 and 10400000, 100 | 122 | 70 | 0.9755 |

The last column is rounded, and the check fails above 1. It includes approximation and output rounding,
whose bounds are nearly attained, so it says little about the noise. An earlier pass of 28,800 other
seeds, before the last changes to prefetching, also had no failure among the 22,992 that ran.

**Would it notice a wrong noise model?** Barely. With the two-prime term removed from the analysis, all 65
compiler tests passed, and only 3 of 4,000 random circuits failed: a bound allows 32 deviations, and the
new noise is at most 8 times a rescale's. So two tests now compare the model directly. One finds the
formula in a plan's bound. The other measures the variance of a relinearization at N = 8192, which was
0.96, 0.97, 1.01 and 0.97 times the formula's at 2, 3, 7 and 16 limbs.

**What the new digits cost.** 0.1.0 and this build refused the same 140 of 1,000 random circuits at `medium`
and `full`, and gave the other 860 the same keys and input layouts. The median bound was unchanged, but 49
more than doubled and the worst grew 9.8 times, because the rounding grid is decimal. The deep network's
went from 6.0e-6 to 5.3e-5. The compiler keeps each within `max_error`.

## Fixed

| Finding | Consequence | Test |
|---|---|---|
| After a search with no passing rate, `run_suite.py` started the next seed at the lowest failed rate | A search only descends from a failure, so one bad seed could leave a baseline without a rate for all later seeds | `tests/bench/run_suite_test.py` |
| `usual_p99_s` counted an interval without jobs as infinite | Too high at low rates, which flatters the p99 after a fault | The same |
| The full-size suite ran `starved`'s baseline without `key_source=store`, which it gave `bounded-hash` | A ratio to a possibly undertuned baseline | None |
| The random check ignored `--parameters` | It had never run at `medium` or `full` | The table above |
| No test tied the two-prime noise to the bound | See above | `BoundIncludesTheNoiseOfATwoPrimeDigit`, `TwoPrimeNoiseHasTheVarianceOfTheCompilersModel` |
| No test ran a new plan as a 0.1.0 worker does, or held the new scratch blocks to the workspace that stored plans state | None; both hold | `BoundsHoldIfTwoPrimeDigitsAreIgnored`, `TwoPrimeDigitsAndRescalesFitTheWorkspace` |
| No cluster test used `worker.key_storage=seeded` | None; reported key bytes and the resident set stay within the budgets | `KeyStorageTest` |
| SEAL's keys were tested with at most 4 limbs | None | `test_seal_keys_serve_several_digits_of_two_primes` |
| The changelog said to register a circuit again, and omitted the larger bounds | A gateway compiles it again by itself | |
| `docs/compiler.md` had the bounds and times of 0.1.0 | The times are removed, because the machine was too loaded to measure them | |
| `Scheduler`'s contract had lost its last line, and the manual did not mention tasks that start early | | |

The review made one mistake of its own. It removed `DecayingSum::GetRate` as unused while another change
began to use it, and broke the build until the next commit restored it.

## Checked by running

| Check | Result |
|---|---|
| A cluster of 0.1.0 at `medium`, stopped and started with this build | A stored result, and a batch that 0.1.0 had encrypted, decrypted to the same file as under 0.1.0. Version 1 keys served new plans, and a generation took version 2 keys by `keys extend`. The 0.1.0 client generated keys, and ran jobs on version 2 keys |
| 25 random circuits and the seed and digest tests under QEMU's `qemu64`, `Westmere` and `Haswell`; `bench engine` under `qemu64` | All pass, so these paths need no AVX-512, AVX2 or AES instruction |
| The symbols of the two objects that are compiled with vector flags | Neither emits an inline function that baseline code could link to |
| The 106 Python tests, which include real SEAL | All pass |
| A search for similar code | No duplicated logic in these directories; the pairs are lists of fields and constants, and the kernels' parallel definitions |

By reading, digests bind every byte of a key. The manifest's digest covers the header with its version, and
the header fixes each segment's length and so its pieces. The segment digest covers every piece in order,
the short last one too. By reading also, the driver decrypts and compares every result that it receives,
and counts every other job as infinitely late.

## Not fixed

- Keys of version 1 are tested by rewriting a new key's header. Only the one-off upgrade above used keys,
  plans and batches that 0.1.0 wrote.
- The probes of a search draw their arrivals from the probe's number, so two policies' final runs have
  different arrivals. That adds variance to a ratio and no bias.
- A search takes the first full-length pass at a rate, so the highest rate is that of one run.
- Hashing segments on 16 lanes needs seven pieces in one update. A gateway validates limb by limb, so below
  N = 16384 it does not gain.
- Once a third of the workers receive keys, the replication threshold rises, up to 41 times. A cold start
  meets that condition without any eviction. The review did not measure whether it delays copies there.
- `schedule` has about twenty constants, which were tuned on the benchmark's own scenarios.
- `circuit compile` does not show which key switches have digits of two primes.
