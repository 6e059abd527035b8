# Tests' nodes got almost no CPU time beside other tests' daemons

**Found by** a full CI run at a load average of 300 to 490 on 32 cores.

**How it showed.** In `faults.ShortRunKeepsEveryPromise/1`, a key rotation of `race_collection` exceeded its 300 s.
Other tenants' rotations took 180 to 470 s, against 4 s in a quiet interval, and jobs kept finishing. Two Python tests failed
too: `test_tenant_is_served_after_a_move_across_a_cut_link`, whose etcd lost the quorum five times within 30 s without a
fault on its links, and `test_metadata_spare_replaces_a_node_without_space_to_rejoin`, whose two healthy members had no
quorum at the timeout. The second left no logs, so its cause is inferred.

**Cause.** With `kernel.sched_autogroup_enabled`, Linux divides the CPU time equally among sessions. Each daemon of
`keylease cluster up` has a session, but these harnesses started their nodes in the session of the whole CI run. One
sample had 118 runnable threads in that session, and 31 other sessions. By `/proc/PID/task/*/schedstat`, the nodes of
the fault check's other half had waited for a core 55 to 85 times as long as they had run.

A wrong first guess was the wait for circuit leases after a takeover. The fault client passes its key slices, which skips
that wait.

**Fix.** The fault check and the Python harnesses start each node in a session of its own. The PID namespace still ends
them. No limit, workload or seed has changed.

**Cost.** None in the product. The tests that stay in the common session get less CPU time meanwhile.

**Test.** The tests that failed. None checks the sessions themselves.
