# Random sequences of the operator's procedures

## Problem

Each procedure of the manual had tests, but most bugs in the operator's tools needed two or three in a row, such as a restore after an added shard. Almost all tests also used a local cluster,
whose nodes read their files from the cluster directory, which hides a stale `config.json`.

## Decision

`python/tests/test_procedures.py` runs the manual's steps on nodes that each have a loopback address and a copy of their files. A host gets new files only where the manual says so. Two or three tenants run and delete jobs throughout,
except during a restore, its undoing and a loss of metadata. Any failed call of theirs fails the test. After each procedure, the listings, every result and the audit log are compared with what was acknowledged, and revoked and deleted homes must be refused.

| Question | Rejected | Built |
|---|---|---|
| Where it runs | The fault check, whose disks and networks take minutes to set up and are not needed here | pytest, in a private network namespace |
| When a command is killed | A fixed range for each command. The wheel's launcher alone took much of it on a loaded machine | Uniformly within the command's last duration. Half of the commands are selected for that, and a quarter for the crash of a node |
| What a seed fixes | Everything, which real processes cannot give | The sequence. A second generator selects the interruptions, so timing does not change it |
| Nodes of the previous release in CI | Building it needs the git history, and an uncached build costs [2,310 core-seconds](ci-time.md) | `KEYLEASE_PREVIOUS_PROGRAMS` selects its programs, for these sequences and for a rolling upgrade. CI upgrades to the imagined next release |

CI runs one sequence of seven procedures and one directed one, of about 35 s each on a loaded machine.

## Results

147 sequences of 12 to 20 procedures ran on a machine at a load of 30 to 200, while the test gained procedures. 31 of them started on nodes of 0.5.0, with this release's operator, and upgraded them in between.
None lost a result, revived a deleted job or failed a tenant's call. Seven ended at a refused command. Four of those had returned to an old copy of the cluster directory after a decommissioning, which showed a step that the manual lacked, and
[two bugs](../bugs/deployment/old-directory-after-decommissioning.md).

The other three were the test's own. Twice it added a decommissioned group again before `cluster init` had named it, and it did not repeat a command that asks for that after 10 s.

The sequences have no spares, studies, catalog or retention periods, and never run two commands at once.

## The rolling upgrade from 0.5.0

`PreviousReleaseTest` ran with the programs of 73fdfa6f and of 4efe7b90, the latter with the fix for old directories. It moved a local cluster with two shards node by node to the new release, back, and forward in the reverse order, with a backup
after each restart. Two tenants ran 1,046 jobs with the client of 0.5.0. None failed or was wrong, all were listed afterward, and the new client read every tenth again. An earlier run also passed the upgrade, and reached our time limit while it read all results again.
