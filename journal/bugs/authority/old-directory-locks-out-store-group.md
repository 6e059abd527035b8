# An old cluster directory made a store group refuse its own disks

**Superseded** by [assigned disk identities](../../decisions/assigned-disk-identity.md).

**Found by** an independent test of the operator's tools.

**How it showed.** Release 2e55e21 added a store group after the directory's backup. After the upgrade, `cluster configure` ran with that
backup. From their next start, the group's three stores waited, and results were unreadable.

**Cause.** A directory without a cluster identifier took every group that it lacked for a new one, and gave it a
[derived identifier](../store/store-disk-of-another-history.md), which the disks did not have.

**Fix.** `configure` and `up` ask the running stores of such groups. If at least two have data, none of those has an identifier, and the
coordinators have registered the group, its configuration gets none.

**Rejected.** Stores that accept disks without an identifier, because a new group would then adopt another cluster's leftover disks.

**Cost.** One round of calls to those stores, which takes 3 s if one hangs. Other clusters are unaffected.

**Limits.** If the group is stopped during `configure`, its stores wait and change nothing. Their status asks for another `configure`,
which then repairs the configuration.

**Test.** `CommandTest.AnOldDirectoryGivesNoIdentifierToAStoreGroupOfAnEarlierRelease`, which fails without the fix.
