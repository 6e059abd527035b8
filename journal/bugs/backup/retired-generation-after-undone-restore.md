# Undoing a restore made a retired secret current again

**Found by** an independent test of the backup's fixes.

**How it showed.** After a restore, a tenant ran `keys generate --immediate`. The operator then put the earlier data
directories back, as the manual allows, and a second host's job ran under the retired secret.

**Cause.** Only `cluster restore` [read the generation logs](retired-generation-after-restore.md), and undoing a
restore runs no command.

**Fix.** Before it acknowledges a commit of keys, the leader writes the generation and its key restrictions to
`acknowledged-keys`, beside its generation log, and sends them to the other coordinators. A coordinator that starts reads
the entries of all, and waits up to 2 s for them before it campaigns. The stores hold a record before its commit is
acknowledged, so a record that lacks an entry has been rolled back. Its shard adds the restrictions, raises
`min_generation` and abandons the uploads, before it serves and whenever an entry arrives. This also covers a rollback
of all stores and metadata nodes to snapshots.

An independent test of this fix found that a job which was queued in the earlier directories still ran under the retired
generation. The shard now also fails the open jobs below `min_generation`.

**Rejected.**

- Using the generation log. It is written before the commit, so a leader's crash during a rotation would cost the tenant
  its valid generation.
- Applying the logs in `cluster up` and `cluster init`. The gateways serve before these finish.
- Waiting for every coordinator, which would let one stopped node stop the cluster.

**Limits.** The entry is lost if every coordinator's disk is lost or rolled back too. If all coordinators that have it are
down, it applies once one of them starts.

**Cost.** One more synchronized write on each coordinator per generation. A coordinator that starts while another is down
campaigns up to 2 s later; a running standby is not delayed.

**Tests.** `GenerationLogTest.UndoingARestoreRevivesNoRetiredGeneration` and
`.EveryCoordinatorKeepsAnAcknowledgedGeneration`, which fails without either the sending or the reading of entries.
