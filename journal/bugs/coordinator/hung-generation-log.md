# A leader whose disk hung blocked every key rotation

**Found by** an independent test of the core, by reading (promise G7). It was reproduced in the simulator only.

**How it showed.** A generation's commit never returned, and the leader reported `serving` beside a healthy standby.

**Cause.** The commit waited for the generation log without a timeout.

**Fix.** After 10 s the write counts as failed, as on a [read-only disk](read-only-coordinator-blocks-rotation.md): the
leader resigns and reports the cause. A write that lands later is harmless, since the log lists what *may* have committed.

**Cost.** One handover if a disk takes that long once.

**Test.** `LeadershipTest.ALeaderWhoseGenerationLogHangsGivesWayAndReportsIt`.
