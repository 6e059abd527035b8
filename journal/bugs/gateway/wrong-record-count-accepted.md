# An input for another record count was accepted, and then reported as lost

**Found by** a review of the design. Only workers compared an input's `record_count` with its job's. So a gRPC client's mistake was accepted, ran four times, and ended with `DATA_LOSS`.

**Fix.** The gateway and both kinds of task call `CheckRecordCounts`. The gateway refuses with `INVALID_INPUT`. A worker keeps `DATA_LOSS`, because after that check a difference is a flipped bit.
An input without a count is still accepted, and still runs alone: nothing would confirm the width of its mask.

**Test.** `JobLifecycleTest.AnInputOfAnotherRecordCountIsRefusedAtItsSubmission`, which failed before. **Cost.** None.
