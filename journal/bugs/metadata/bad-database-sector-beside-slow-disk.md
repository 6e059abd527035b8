# A bad sector in one etcd database, beside a slow disk, keeps the cluster down

**Found by** a tester of [the fix for corrupt databases](corrupt-database-beside-unwritable-disk.md). It is not in the list of known bugs, and the code before that fix has it too.

**How it showed.** After a power loss, one block of one node's `etcd/member/snap/db` gave `EIO`, and another node's flushes took 0.2 s. Three nodes were still down after 100 s. With that disk fast, they served after 2 s.
Three random episodes showed it too, one of them with five nodes. No job was lost. The load average was 220 to 400.

**Cause, in part.** The slow node yields. etcd on the bad sector neither exits nor reaches a quorum, so no start counts as failed, and the same plan repeats with growing timeouts.
Why it does not exit is unknown, and the tester's FUSE disk is not ruled out.

**Open.** No fix was tried, and it has no test: the project's tests cannot fail one block of a mapped file.

**A related lead.** A node whose etcd port is in use, beside flushes of 0.1 to 0.3 s, left gaps of 52 to over 110 s, and of 34 to over 110 s before that fix. The runs were too noisy to tell a regression.
