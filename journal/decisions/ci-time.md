# The time of CI

## Problem

At b65e0cf8, `.ci/run` took 26 and 38 minutes in two runs on 32 cores, and every change waited for it. A design review
attributed the longer run as follows: clang-tidy 9 minutes, the build 4.4, the thread sanitizer's build 2.5, and the tests 22.
The phases ran in series, and most tests wait for timers and leases instead of computing. Several checkouts on one machine
also started one compiler per core each, and starved each other's tests.

## Changes

Single runs on a shared Xeon with 32 cores, so the ratios are approximate.

| Change | Before | After |
|---|---|---|
| Precompiled headers, huge pages for the compiler, and gRPC stubs only for files with services | An uncached build takes 204 s and 5,580 core-s | 81 s and 2,310 core-s. The machine was also faster in the second run: side by side, a file gains 15 to 45% |
| The same objects in every checkout | A test's options had the checkout's path | A second checkout builds from 827 cached objects, without a miss |
| One core per unit test and two per live test, instead of four each | 1,912 tests have 4,400 s in all, which is 550 s at eight at a time (calculated) | 355 s at 14 at a time, and less than the fault run at 32 |
| The short fault run in two halves, which start first | One run, started after 1,353 other tests | 420 s each, on a saturated machine |
| clang-tidy 22 | 22 s per file, in the review's sample of 12 | 7.2 s |
| pytest, the two other installations, the linters and the thread sanitizer beside CTest | In series | They end within CTest's time, if the cores suffice |
| clang-tidy's results are cached by the digest of all that a source includes | Every file, in every run | Only what has changed |

No test was dropped or shortened. Each half of the fault run has its own eight random faults and its own audit, so the run
has more of both than before. Of the 19 checks that clang-tidy 22 adds to the enabled groups, six are off: in the first third
of the sources they only reported intended code, such as `popen` of the user's passphrase command and fixed seeds.

## Result

One clean run at bbc284da, with empty caches and a few other processes on the machine, took **12 minutes 57 s**. It had 2,100 C++ tests
and 1,295 Python tests, against 1,913 and 1,104 before. The first column is the review's, partly estimated.

| Phase | b65e0cf8, in series | bbc284da |
|---|---|---|
| The build, now with the wheel and its environment | 4.6 minutes | 260 s, before all others |
| CTest | 22 minutes, with the next two rows | 493 s |
| pytest | | 342 s |
| The Cox models, and the installation from git | | 362 s |
| The thread sanitizer | 2.5 minutes for its build | 473 s |
| The C++ linters | 9 minutes | 517 s |
| The Python linters | | 62 s |

The later phases are long because they share the cores, and the linters and the sanitizer's build have the lowest priority. The two halves
of the fault run are CTest's critical path. `make check` took 89 s after an edit of one source of the gateway: 422 tests and four files
for clang-tidy. A machine with two cores runs the phases in turn; no whole run was made on one.

## Options for the compiler

Seconds for one file, with about 25 compilers side by side:

| | `term.cc` | `plan.cc` | `backup_test.cc` | `csv_test.cc` |
|---|---|---|---|---|
| No precompiled header | 9.5 | 3.9 | 10.3 | 6.7 |
| The standard library, Abseil, protobuf, fmt and JSON | 7.9 | 2.4 | 9.0 | 5.2 |
| Also gRPC and gmock | 8.3 | 2.4 | 7.5 | 4.4 |
| That, and huge pages in glibc's allocator | 7.8 | 2.5 | 7.0 | 4.3 |
| That header, and jemalloc with huge pages | 7.2 | 2.1 | 6.7 | 4.1 |
| That header at `-O0` | 5.0 | 1.6 | 4.7 | 2.1 |

- **gRPC is not precompiled.** It gained nothing in `term.cc`, which includes it.
- **Tests stay at `-O2`.** `-O0` saves a third to a half of their compilation, but the linker would take the tests' unoptimized
  copies of inline functions for the libraries too, and the tests would no longer run the code that ships.
- **jemalloc** is 5% better than glibc's tunable, but would have to be found and preloaded.
- **Removing `common.pb.h` from `status.h`**, which the review proposed, became unnecessary: protobuf's headers are precompiled.

## What failed

- The first precompiled header gained only 10 to 20%. Clang instantiates a header's templates again in every source unless it
  has `-fpch-instantiate-templates`.
- CMake's `target_precompile_headers` was not tried, because a precompiled header records its source's absolute path, and ccache
  hashes its bytes. The header is compiled from standard input in `/` instead, and is then identical in every checkout.
- With that header, ccache cached only 96 of 811 objects. Its fallback runs the preprocessor, which tries to read the header's
  source again. The depend mode needs no preprocessor. It misses after an edit of a comment, which the fallback would not.
- In that mode, `-DKEYLEASE_SOURCE_DIRECTORY=...` makes every test's object differ between checkouts. The paths moved into a
  generated header that about 15 files include.

## One limit on jobs

`scripts/run_in_job_slot.sh` holds one of as many file locks as the machine has cores, and lowers the priority. ccache calls it
only on a miss. Make's jobserver does not span checkouts, and Debian's Ninja does not join one. Ninja's `-l` reacts to the load
average, which lags by a minute and counts the tests. With eight other checkouts compiling and a load average of 70 to 80, all
1,914 C++ tests and 1,104 Python tests kept their outcomes.

`make check` selects suites by Ninja's recorded dependencies, against a commit. Selecting the suites that were relinked would
skip a failed suite in the next run.
