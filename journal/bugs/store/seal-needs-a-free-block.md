# Decommissioning stores without a free byte stopped their tenants

**Found by** an independent test of the stores.

**How it showed.** Another program had filled the disks of a group, which still served reads and deletions. `cluster decommission` then
failed after 25 s with `no quorum of store group 1 is sealed`. Until space was freed, no job of that group's tenants was archived, a read of a
plan waited 23 s, and two key generations did not finish. The command cannot be undone.

**Cause.** The seal is part of the membership, which a store writes to a new file before it answers another request. That write had no
block. The reserves covered only the index and a start. A spare's assignment takes the same path.

**Fix.** A small file that finds no free block takes its blocks from the startup reserve.

**Failed.** The first fix released the whole reserve and refilled it as after a start, which leaves 128 KiB to the other program each time.
With six restarts and six memberships on a disk of 128 MB, the sixth membership found no reserve. A change now costs the reserve 8 KiB.

**Test.** `FullDiskTest.StoreRecordsMembershipsWhileAnotherProgramTakesEveryFreedByte`.
