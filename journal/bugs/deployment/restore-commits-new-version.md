# F73: a restore during a rolling upgrade committed the new cluster version

**Found by** a tester of the operator's tools. Another saw 0.5.0 restore a snapshot of version 3 without a refusal.

**How it showed.** Only the metadata nodes had the imagined next release. After a restore, the cluster had version 3, and none of them could go back.

**Cause.** A new roster took the newest version of the metadata node that created it, and a snapshot had no version.

**Fix.** A new roster has the lowest version that its creator can write, and only a command that has checked the nodes raises it.

| Command | Version |
|---|---|
| `restore` | The snapshot's. It refuses one that is too new for itself or for a running node, before it writes anything |
| An `init` or `up` that has created the metadata | The newest, if every node serves and supports it |

**Cost.** A new field in a snapshot's index, which 0.5.0 ignores. If the first `init` of a release with a new version is interrupted, the cluster stays at the previous one until `cluster upgrade`. This release adds no version, so its own clusters behave as before.

**Test.** `compatibility.RestoreKeepsClusterVersion`, which failed on 0.5.0.
