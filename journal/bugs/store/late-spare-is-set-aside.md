# Empty stores began a new history before the spare with the data had started

**Superseded** by [assigned disk identities](../../decisions/assigned-disk-identity.md).

**Found by** reading, and then shown on simulated stores.

**How it showed.** A spare had replaced a store, and the two other disks were then lost. The three stores of the topology started
before the spare and served an empty group. The spare then set the only copy aside, and objects gave `NOT_FOUND`.

**Cause.** Empty disks know only the topology's membership, and waited only for its three stores.

**Fix.** A store creates a history only once every configured spare of its group has responded.

**Cost.** A new group does not serve while its spare is down. `cluster init` and `cluster restore` already waited for the spares.

**Limits.** If the replaced store returns with its outdated disk instead, the group continues from that disk without waiting for the spare,
as it does from any sole survivor. They share a history, so nothing is set aside.

**Test.** `DiskHistoryTest.EmptyStoresWaitForASpareThatMayHaveTheData`, which fails without the fix.
