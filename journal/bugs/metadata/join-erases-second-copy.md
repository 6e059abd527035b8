# F22: a node that joined a sole voter erased the only other copy of the metadata

**Found by** a tester of the stores and metadata nodes.

**How it showed.** After a power loss beside one full metadata disk, three nodes stayed down in 9 of about 60 tries. The loss of one disk in that state lost every accepted, unfinished job.

**Cause.** The voters were the full node and one other. The full node failed to start, so the other became a sole voter. The full node then claimed the one vacancy, erased its log, and never
joined. That log had been the second copy of every confirmed write, and the vacancy kept the healthy third node out.

**Fix.** The invariant is that every confirmed write stays on two disks.

- A claim that two or more voters have committed proves that two disks have the node's whole log, so it may erase that. Beside a sole voter, it renames the directory to `etcd-retained`, and removes
  it once its vacancy has ended.
- A stopped node whose present log is not a voter's publishes the retained one too. If that is the most recent, or no other plan exists, the node starts from it as a sole voter. So it never votes beside
  another member under its old identity.
- A node claims no slot beside a sole voter while it lacks the space or the ports for etcd.

While designing this I found a second loss of the same kind. If the third node has an older log that also lists two voters, it passes for the last copy, and the cluster restarts **silently** without
the later writes. So a more recent retained log takes precedence even over a plan that exists.

**Options.**

| Option | Outcome |
|---|---|
| Only check the space before the claim | Ends the observed case, but a disk that fills or a crash during the join still leaves one copy |
| Retain the log at every rejoin | Needs twice the space at each restart, and a small disk could never rejoin. It protects nothing beside two voters |
| Put the retained directory back whenever a join is abandoned | Simpler, but the old identity would vote again, and a learner whose promotion only its peers know would be discarded |
| Retain beside a sole voter only | Built |

**Model.** `spare_member.pml` had no voter that fails to start, so its sole voter arose only from a lost disk, and it could not see this. With `RETENTION=1` it has one, and follows which disks have every
confirmed write. The planted erasure violates `SECOND_COPY_KEPT` and `NO_WRITE_LOST`; without it, 123,212 states hold. With a spare as well, one search had not ended after 12 minutes, so
that combination is unchecked. The model takes a log with every write as given; the comparison of logs is tested in `restart_plan_test.cc`.

**Tests.** `AMemberThatFailsToJoinASoleVoterKeepsTheSecondCopy` and `AMemberThatCannotRunEtcdLeavesASoleVoterToAnother` fail with the nodes of 0.5.0. Both of the tester's scripts pass, one run each.

**Cost.** A join beside a sole voter needs space for two copies, and waits for 128 MB. `MemberState.retained_log` is new, and 0.5.0 ignores it: in the second case above, a third node of 0.5.0 would
still start from its old log. The override does not use a retained log. The hang ended with [the handling of faulty disks](../../decisions/metadata-faulty-disks.md).
