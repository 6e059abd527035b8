# After a repaired cut, a leader on a slow link stayed for 10 minutes

**Found by** an independent test of the servers (promise G7).

**How it showed.** A leader was cut off from the gateway for 3 s, and gave way. 20 s later, its successor's link dropped
to 4 Mbit/s. The first coordinator did not take over, and 128 jobs took 5 to 8 s instead of 0.6 s.

**Cause.** Since the [fix of an alternating lead](slow-leader-stays.md#regression-a-handover-to-a-standby-that-is-cut-off),
a coordinator kept its reachability whenever it gave way with a fast link. For 10 minutes it then requested no lead for
its link from a leader that reached more, although it had never tried.

**Fix.** It keeps the reachability only of a term that it requested for its link, and in which it never reached as many
peers as the slow leader. In the tester's script, the lead now moves within 9 s.

**Cost.** If the cut persists, the standby tries once: two handovers, as when the faults come in the other order.

**Limit.** A coordinator that gave way for a slow link cannot tell a fault from saturation if the fault ends before it is
measured without load: within 5 s for the stores, or about 15 s for gateways and workers. For 10 minutes it then takes
the rate that it achieved for its capacity, and does not replace a successor whose link becomes equally slow.

**Test.** The two `SlowLinkTest.AStandbyThatGaveWayDuring...` tests.
