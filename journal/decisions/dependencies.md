# Mismatches with the libraries

A design review of b65e0cf8 compared the code with the sources and release notes of etcd, gRPC and RocksDB.

## RocksDB 7.8: a hang after a failed atomic flush

With `atomic_flush`, a flush waits for older ones to be installed, and waits for ever if one of them fails (facebook/rocksdb pull request 11872, fixed in 8.7).
That needs two concurrent flushes. `max_background_jobs = 4` happened to allow only one, and the stores also disable RocksDB's own recovery, so the hang could not be reproduced.
The limit of one flush is now explicit. `FailedFlushTest` makes every table file fail while flushes queue, and requires the index to close and to keep its rows.

## etcd: the pinned revision

A shard is read in pages at one revision, and etcd keeps revisions for 10 s. A slower read failed, and repeated the same revision once.

| Option | Verdict |
|---|---|
| A longer retention | Moves the limit, and costs database space at every rate |
| Start again | A read that always takes 10 s never ends |
| **Go on at a later revision, and accept the result only if it matches the leader record's checksum** | During a takeover nobody changes the records, so it matches. A member's own check gets `UNAVAILABLE` instead of a false report of damage |

## Private interfaces

| Use | Now |
|---|---|
| `grpc::internal`, to register the gateway's methods | Gone. The generic callback service, which already took unknown methods, takes all |
| The layout of `grpc_socket_mutator`, to learn a channel's sockets | 1.51 has no public way. Without it, a write on a dropped connection cannot be ended |
| `gpr_cpu_num_cores` and `gpr_cpu_current_cpu`, overridden | 1.51 has no setting for its thread count |
| The text `RST_STREAM` in a status | Nothing else tells full receive buffers from a message that is too large |
| `gpr_set_log_function`, and RocksDB's `EnableFileDeletions(force)` | Public here, and removed in later releases |
| The end of RocksDB's manifest | RocksDB takes a damaged last record for a torn write, and has no option to report it |

CMake now refuses another gRPC than 1.51 and a RocksDB from 9.0, so a newer library fails at configuration and not at run time.
`-Wno-deprecated-declarations` stays global, since libstdc++ 12 triggers it in `std::stable_sort`. Revocation lists still lack RFC 5280's number and authority key identifier.

## etcd 3.5

3.4 ended on 2026-06-01. conda-forge's newest build is 3.4.16, and Debian 13's is 3.5.16, whose program also runs on Debian 12.
Only the flag for the type of free list differs. It is now an environment variable, which 3.5 ignores, so both series get the same arguments.

| With 3.5.16 | Result |
|---|---|
| The 75 tests of `tests/metadata` | Pass |
| One sharded cluster of the fault check, with 75 faults and 34,197 jobs | Every promise kept |
| From 3.4.23, one node at a time, at 2,000 jobs a minute | No failed job, and gaps of 0.2 s. Upstream excludes this with authentication; here a restarted node joins as an empty learner |
| From 3.4.23, all three at once | No failed job, and a gap of 2.0 s |
| A node goes back to 3.4 | Its etcd exits, and the other two serve |

CI and the package still use Debian 12's 3.4.23. 3.6 is refused: no build was available to test.
