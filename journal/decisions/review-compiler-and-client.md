# Review of the compiler, the client and the commands

This review was done by a language model that wrote none of the code. No person has reviewed it.
It covers `src/compiler`, `src/client`, `src/cli` and `src/ckks`, and less closely `bench`, `python`
and `src/placement`. All times are CPU seconds of single runs on a shared, heavily loaded machine.

## Black-box test

A script that knew only the command names and the circuit format ran 22 circuits on a local cluster
and compared each output with NumPy. They cover every operation, odd lengths, ranges from 1e-9 to
1.7e9, ranges that exclude zero, several inputs and outputs, complex inputs and `switch_key`. Each
ran with one record and with up to 2,500, a third of them at corners of the range, under each of
`small`, `medium` and `full` that it fits, and again under `medium` with a key budget of 12 MB.
**No value was outside its stated bound.** The same went for 115 jobs of a replayed trace with a key
rotation and all four faults. Also tried: 25 more circuits offline, `--steps`, stale and deleted
batches, 20 irregular CSV files and `bench engine`. `bench run` was not tried.

## Fixed

| Finding | Fix |
|---|---|
| One registered circuit that did not compile made every later `keys extend` and `keys generate` fail, including `--immediate` for a compromised key. No command removes a circuit | It is skipped and reported. Generation still fails if it would drop a circuit that works today, or if a first generation would serve none |
| A circuit within all size limits could occupy a gateway thread for a long time | A work budget; see below |
| `bench replay` failed on a circuit with `switch_key`, asking for a target in a temporary directory | The driver creates the targets |
| `max_error` 1e-22 on values of 1e-18 was refused because "its error is up to 6.89e-30". The rounding grid had a floor of 1e-20 | The floor is below any reachable noise |
| `elapsed_s` printed as 0.052000000000000005 | Division instead of multiplication by 1e-3 |
| `SubtractInPlace`, `NegateInPlace` and `ValidateCiphertext` had no caller outside tests, and `KeyService::SelectKeys` had an unused parameter | Removed |
| About 25 accessors of the client, the driver and the scheduler were bare nouns | Renamed |

## The work budget

Each search had its own limit, but the limits multiply: 19 precisions, up to 15 layouts, two
schedules at the gateway and two more parameter sets for the suggestion. The worst circuits found
are many sparse matrices with a `max_error` that nothing meets, so that every combination is tried.

A timeout was rejected, because the client and each gateway must decide alike. Instead the passes
charge the steps of their inner loops to one counter (`work_budget.h`), weighted so that a unit is
about a nanosecond. A plan is returned only if the budget lasted, so the budget never changes a
plan. The limit is 5e9 units, and twice that at the gateway, which searches twice.

| Circuit, at `full`, offline | Before | After |
|---|---|---|
| 400 sparse matrices of length 512, `max_error` 1e-14 | Stopped after 24 s | Refused in 5.0 s |
| 20 sparse matrices of length 16,384, `max_error` 1e-15 | Stopped after 24 s | Refused in 7.6 s |
| 2,000 diagonals, `max_error` 1e-15 | Refused in 5.8 s | Refused in 6.5 s, with no suggested parameter set |
| 32 sparse matrices of length 512 | Not run | Compiles in 3.7 s |
| Dense 1,000 x 1,000 | Compiles in 0.9 s | 0.9 s |
| 64 sigmoids over about ±160 | Compiles in 1.0 s | 1.0 s |

The expected worst cases, high-degree polynomials and many approximations, took under 4 s. Folding
precedes the budget and now stops after reading 2^25 matrix entries, which can cost a very large
circuit an optimization.

## Read without a finding

- Every ciphertext and key draws a fresh seed and fresh errors, the errors from OpenSSL's private
  generator. Mask streams are separated by digit, limb and tile. A resumed upload reuses the secret
  but no seed. Secret files have mode 0600 in a 0700 directory, and no error quotes a decrypted value.
- The SEAL reader's headers, `parms_id`, seed expansion, rejection threshold and key indexes agree
  with SEAL 4.1's format. It decompresses into buffers whose size the parameters fix.
- The ciphertext and batch file parsers check sizes before they allocate.
- The 40 largest repeated passages in the repository include no logic of these directories, apart
  from the instruction-set variants of two kernels.

## Fixed after the first release

| Finding | Fix | Test |
|---|---|---|
| Without `--id-column`, a row of empty cells was skipped, so later output rows moved up by one | Refused between records. A line without any delimiter is still skipped | `SkipsEmptyCellsBetweenRecordsOnlyWithIdentifiers` |
| A gateway cached plans but not refusals, so each request for a circuit at the limit cost the whole budget again | Refusals are cached under the same key | `ACircuitThatWasRefusedIsNotCompiledAgain` |
| The Python client did not report skipped circuits | `KeyReport.skipped_circuit_errors` | `test_key_report_names_a_circuit_that_does_not_compile` |
| `Pool::prefetch_count` was a bare noun | Renamed | |

## Not fixed

| Finding | Why it stays |
|---|---|
| A circuit just below the offline limit may exceed the gateway's, if composing steps from the tenant's keys costs more than the free search. The gateway's time with restricted keys was not measured | No such circuit is known, and the outcome would be a refusal |
| Public masks come from AES-128-CTR with a 96-bit nonce, not from a 256-bit key | The parameter sets claim 128 bits, and the expansion is part of the released key and ciphertext formats |
| `ReadKeyDigit`, `AddGadgetTerm`, `SubtractPolynomial` and `ExecuteStages` serve only tests | The first three let the tests check keys and ciphertexts independently of the client's code. The last is the one-chunk form of `ExecuteStagesOnChunks` |
| A convolution counts as its full matrix, so 500 taps over 10,000 elements exceed the limit on weights. `sigmoid` over ±500 needs a degree above 511 | These are stated limits with clear refusals. Lifting them is a new feature of the compiler |
