# F28: after an undone restore, the topology lacked a store group that the metadata used

**Found by** a tester of the operator's tools.

**How it showed.** A restore, a decommissioning of group 1, and the undoing of the restore all succeeded. Four of eight results then timed out, and no command could add the group again.

**Cause.** The cluster directory recorded a decommissioning for ever, although it belongs to one side of a restore. `init` skipped a registered group that the topology lacked.

**Fix.** `CompareStoreGroups` runs in every `init`, `up` and `upgrade`, before any disk gets an identity.

| The metadata has | The topology has | Outcome |
|---|---|---|
| A group in use | No stores of it | Refused, with their names and addresses. `DIR/missing-store-groups.json` then lets `configure` accept them again, and the next `cluster up` adds them itself |
| A merged group | Other stores under its number | Refused, as before |
| A merged group | Neither stores nor a successor | The successor is added. A new DIR lacked it, and then refused backups |

`configure` does not accept a decommissioned group's stores without that file, because a topology file that still lists them is the commoner mistake. For a shard that the topology lacks, `init` now ends with the coordinator's refusal, which names it, but only after its timeout.

**Cost.** `init` with an old copy of DIR fails until the later store groups are added.

**Tests.** `StaleTopologyTest.AnUndoneRestoreGetsItsDecommissionedStoreGroupBack` and `ADirectoryLearnsADecommissioningFromTheMetadata`. Both failed without the fix.
