# An interrupted `keys activate` could not be repeated after its drain had ended

**Found by** an independent test of the clients.

**How it showed.** The repetition exited with 1 and advised another rotation, although the activation had taken effect.

**Cause.** An interrupted activation was recognized only while the service had not acknowledged it.

**Fix.** The home has a marker in `generations/` from the start of an activation until its success. Always succeeding was rejected: a script
that omitted `--prepare` would seem to have rotated the keys.

**Cost.** One marker file per activation.

**Test.** `test_an_interrupted_activation_can_be_repeated_after_its_acknowledgment`, which fails without the fix.

An independent test of the fix found that a host without the prepared secret kept the marker after its refusal. The secret is now
checked first (`KeyCommandTest.ARefusedActivationDoesNotCountAsInterrupted`).
