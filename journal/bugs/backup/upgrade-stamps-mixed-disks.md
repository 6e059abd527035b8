# W9: the upgrade stamped disks from both sides of a restore

**Found by** a tester of [the first fix](undone-restore-keeps-later-group.md). It was a stated limit of [the disks' identity](../../decisions/assigned-disk-identity.md#limits).

**How it showed.** b65e0cf8 wrote a cluster with two store groups before and after a restore, and then undid that restore with a third group left in place. With that state, or with group 1 from the other side, the
upgrade succeeded and listed jobs whose results could not be read: 12 of 12, and 4 of 12. The stamp also made the mixture permanent, because the right disks no longer matched it.

**Cause.** The identifiers of b65e0cf8 say nothing about other groups, so the stamp accepted any combination.

| Evidence | Use |
|---|---|
| The restore's record in group 0 names the disks that it filled | Built. It is exact, but exists only if group 0 follows the restore |
| Every record's objects exist, as a backup checks it | Built. It detects the harm itself, whatever the mixture |
| A group's creation time | A restored group looks like an added one |
| A backup's marker in every group | It proves that groups belong together, but its absence proves nothing |
| The operator confirms every cluster with an added group | Not built: it stops correct upgrades, and whoever mixed the disks by mistake would confirm |

**Fix.** `init` and `cluster upgrade` run both checks before the first stamp. They use a backup's scan, which reads no key, result or plan. After a loss of all metadata, the leader now starts on the unstamped disks,
so that the checks precede the stamp there too.

**Limits.**

- Unstamped disks serve between the start of the nodes and the refusal, as they did under their release.
- A group from after an undone restore passed if no object was missing. [That is fixed](upgrade-accepts-group-of-undone-restore.md).
- A cluster in which some group serves only after its stamp, because no two of its disks share an identifier, is not checked.
- A cluster that lost objects for another reason must delete what refers to them first. Its backups were refused already.

**Tests.** `undone_restore_test.py`, on the archive that b65e0cf8 wrote. A first archive had three later tenants, and did not show the bug: its backup succeeded. It now has six.
