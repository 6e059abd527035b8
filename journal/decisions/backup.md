# Backup, the dashboard and installation

## Backup of a running cluster

A backup must be consistent across etcd and every store group, while jobs finish, results are deleted and keys are replaced.

| Option | Verdict |
|---|---|
| Copy data directories | Needs a stopped cluster or file system snapshots on every host, and stores each object three times |
| Snapshot etcd, and hold all deletions until the stores are copied | A backup that dies holds deletions, so it needs a lease. A long one fills the disks with inputs. Not built |
| Snapshot etcd, then copy the stores | Adds only the open jobs, whose inputs are gone seconds later. It needs a second restore path into etcd. Not built |
| **Flush the metadata to the stores, and copy only those** | Chosen. A restore is then the [recovery from lost metadata](metadata-restore.md), which is already tested. No job's path changes |

Nothing holds deletions, so order gives the consistency. Job records are copied before results, since a result exists before its record.
The jobs' tombstones are read again afterwards, so a job that was deleted in between returns as deleted. Tenant records are copied before keys and
circuits, and both again if a key or circuit was deleted meanwhile. Repetitions transfer only new objects.

Wrong guesses:

- Comparing the names of the definitions before and after a pass. Any key upload would then repeat it, and an object that is created and
  deleted within the pass would go unnoticed. Tombstones show exactly the deletions.
- Repeating a whole pass when an object is deleted between its listing and its transfer. Each tenant's last audit block is replaced every 2 s, so
  with many tenants no pass would end. The scan now continues from the missed name.

A tenant that moves between shards can be missed in both, so a backup during a move fails with `UNAVAILABLE`.

The operator's certificate cannot write to a store. A restore issues itself a certificate of the role `restore`, and removes it afterwards.
It creates etcd last, so an interrupted restore leaves a cluster that does not serve. Gateways start after the revocations are reapplied.

## The dashboard

The page polls the JSON of `cluster top` and `cluster status`, so the server has no state and no logic of its own. Latency comes from buckets in
the coordinators' response, not from their metrics ports, which an operator's machine may not reach. The server refuses any `Host` but loopback,
because another site can point its name there. Names are restricted to letters, digits and `._-`, so the browser test also replaces every string of
real responses by markup.

## Installation

- `auditwheel` puts the libraries into the wheel (28 MB). It left `libatomic`, which civetweb's CMake target names and nothing uses, so programs now link
  with `--as-needed`. On a minimal Debian 12 with only Python, that wheel registered a circuit, generated keys and ran a job.
- The Debian package and the generated units of 11 nodes ran under systemd 252 in a container, by the manual's steps. A job succeeded, and again after
  SIGKILL of four roles and after a restart of all units. CI only verifies the units and runs their commands.
- A log is rotated by renaming. Copying and truncating would also cover etcd's descriptor, but loses the lines in between.
