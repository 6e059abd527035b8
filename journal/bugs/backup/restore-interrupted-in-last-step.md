# PROM-14: a restore that was interrupted in its last step could not be repeated

**Found by** an independent test of recovery.

**How it showed.** A local restore was interrupted while it started the gateways. Its repetition failed with "has a log".

**Cause.** The marker had to go before the gateways could start.

**Fix.** The marker is renamed instead, and goes once the cluster has started, by the restore or by `cluster up`. A
repetition changes only the tenants that are still being restored.

**Cost.** One more marker file in the cluster directory.

**Test.** `RestoreTest.AFailureToStartTheGatewaysIsRepeatable`.
