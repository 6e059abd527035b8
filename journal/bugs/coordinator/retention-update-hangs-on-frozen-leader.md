# A retention update hung while the leader's disk hung

**Found by** a tester of the fixes. It is a regression of [F35's fix](../backup/restore-reverts-shortened-retention.md) together with the change that ends an operator's call with its caller.

**How it showed.** With the leader's data directory frozen, `tenant update --retention` printed nothing for 200 s, and the leader stayed. Release 0.5.0 succeeds after 12 s.

**Cause.** The write to the generation log has a timeout of 10 s, after which the leader resigns. The operator abandons each attempt after 4 s, which cancelled the write together with its timeout.

**Fix.** The write follows the commit, so it and the handling of its failure run to completion in the term. A rotation's write belongs to the gateway's link, and not to the client's call.

**Cost.** None. On a frozen loop device the command now succeeds at the next leader after 10 s.

**Test.** `LeadershipTest.ARetentionUpdateReplacesALeaderWhoseGenerationLogHangs` failed without the fix.
