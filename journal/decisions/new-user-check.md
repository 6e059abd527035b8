# The manual, run from a fresh clone

On a shared 32-vCPU Debian 12 guest that already had the Debian dependencies and a warm compiler
cache. Times are single runs.

| Run | Result |
|---|---|
| `make demo`, the README's example, every command of the tutorial | Passed as written |
| The circuit of circuits.md; the commands of commands.md, with a byte-order mark, semicolons, decimal commas, a pipe, and missing and out-of-range values | As documented |
| `cluster top`, `status`, `drain`, `undrain`, `up` with one more worker, `down` and `start` of a node, `replace-store`, `renew-certificates`, the `tenant` commands, `capacity` | Passed. `recover-metadata` was refused under a quorum, as documented |
| `/health` and `/metrics` of 15 nodes | Every documented metric, except three counters that appear with their first event |
| `cluster configure` on `deploy/topology.json` | 13 nodes. `systemd-analyze verify` accepts a worker's unit |
| `make package`, `apt-get install`, the risk score outside the checkout, `apt-get purge` | Passed. No service starts; the user `keylease` stays |
| `pip install ".[sklearn]"`, then the code of python.md and the three programs in `examples/python`, SEAL's included, outside the checkout | Passed |
| `pip install git+file://...`, then `numpy_circuit.py` | Passed |
| The code in client.md | Compiles; not run |

## What was wrong

- python.md's `pip install "keylease[sklearn] @ git+file:///..."` is an invalid requirement for the
  pip 23.2 of a new virtual environment. The tests use the bare URL, so they missed it. The page now
  gives the bare URL.
- After `make`, pip compiled everything again: 10.5 minutes with 4 jobs. It selects Python's `g++`
  where CMake selects `c++`, and ccache hashes the compiler's name. With `CXX=c++`, as the tests set
  it, the installation from a git URL took 64 s with 6 jobs. The README and python.md now set it.
- commands.md lacked five error codes, and did not say that `run` leaves its result in the cluster.
- operations.md did not lead to `capacity`, and a job's log has only its outcome at the default level.
- The Python example prints a probability of -0.0001. That is within the bound, and now documented.

Not run: `make test`, the benchmarks, the installation of missing dependencies, and `cmake --install`.

## The generated units

`systemd-analyze verify` accepts the 13 units of `deploy/topology.json` and the 15 of a cluster of
three hosts without a message. The latter's `ExecStartPre` and `ExecStart` lines were then run in
private namespaces that imitate the units' sandbox: the nodes' files in `/etc/keylease`, the user
`keylease` without new privileges, an empty environment, a private `/tmp`, and a read-only root except
for the data directory. The cluster served a verified job, and every node exited with 0 on `SIGTERM`.
`multi_host_test.sh` now verifies its units and starts its nodes from their `ExecStart` lines.

operations.md had the operator enable a unit file that the user `keylease` owned, although one of its
lines runs as root. It now installs a copy that root owns.

The units have still not run under systemd itself, which this machine does not boot.

## Release 0.2.0

Model-checked: a model that wrote none of the code read the README, the changelog and `docs/`. A script
checked their links, anchors, file names and option names against the tree. `make` passed in a fresh clone.

- The programs still reported version 0.1.0.
- The changelog misdescribed the submission window, and promised more isolation than was measured.
- seal.md said that error bounds assume symmetric encryption; the compiler's also cover public keys.
- The policy table stood twice. Four error codes and three cluster settings had no explanation.

| Run | Result |
|---|---|
| `scripts/demo.sh`, the README's example, the tutorial | Passed |
| Circuit, key and result quotas; a submission window of 3 s with a late, a kept and a deleted batch | As documented |
| `cluster top`, `drain`, `undrain`, `up` with more nodes, `replace-store`, `renew-certificates`, `configure`, the `tenant` commands | Passed. `recover-metadata` was refused under a quorum |
| `bench run` with three policies, and two shards with `bench merge`, at `model-512`; `bench replay`, `simulate`, `engine`; `capacity` | Passed |
| `pip install ".[sklearn]"`, the code of python.md, the three programs in `examples/python` | Passed |
| `cpack`, and `cmake --install` with a prefix | Passed |

Not run: the upgrade steps, for lack of the 0.1.0 programs; the code in client.md; the plots;
`run_suite.py`; a live `--find-max-rate`; installing the package.
