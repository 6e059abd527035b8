# A process that starts without a name server cannot find its peers (K60)

**Found by** a review of the journal, as the remainder of [an earlier fix](name-server-down.md) (promise G7).

**How it shows.** While no name server responds, a restarted node does not serve. With only the first one down, a library client's first connection takes 5 s.

**Cause.** The last address of each name is kept only in memory, and the library leaves its program's resolver options alone.

**Open.** No fix was tried. A node could save its peers' last addresses, but that serves only the frame protocol. Coordinators and metadata nodes also resolve through gRPC, and etcd resolves its peers' names itself.

**Test.** `test_worker_restarts_while_no_name_resolves` expects the first failure.
