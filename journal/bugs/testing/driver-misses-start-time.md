# F44: the first benchmark driver missed its start time

**Found** in a run on separate machines with 1,045 nodes. It also explains the driver that exited in K25.

**Symptom.** The driver waited 80 s, and then exited with "the set-up ended 2.5 s after the start time". With 1,014 nodes, 0.5.0 did so again, by 3.6 s.

**Cause.** It took its first sample of all nodes 5 s before the start, and checked the time afterward. That sample takes longer in a large cluster, or while a node does not respond.

**Fix.** The start time is checked before the wait, and the monitor's thread takes the first sample, earlier in a larger cluster.

**Test.** `CommandTest.BenchKeepsItsStartTimeWhileNodesRespondSlowly` failed on 0.5.0. Three runs with 1,014 nodes kept their start times.

**Cost.** Without a warm-up, a late first sample omits the first moments from the CPU time per job.
