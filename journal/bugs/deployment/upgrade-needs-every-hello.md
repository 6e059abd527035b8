# K32: one late hello refused `cluster upgrade`

**Found by** a run under [the sanitizers](../../decisions/sanitizers.md), in which the command once gave an unexpected error.

**How it showed.** With a worker paused for 6 s, the command failed with `UNAVAILABLE` after about 3 s, although its `--timeout` was 60 s. Whether this caused the failure under the sanitizer is unknown.

**Cause.** Both checks of the nodes' versions asked each node once.

**Fix.** They ask again until `--timeout`. A node that is too old still refuses the upgrade at once.

**Cost.** A stopped node is reported only after that timeout. `ReleasedDataTest` therefore passes `--timeout=1` where it expects that refusal.

**Test.** `UpgradeTest.WaitsForANodeThatMissesAHello`, which failed without the fix.
