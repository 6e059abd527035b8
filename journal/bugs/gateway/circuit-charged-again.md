# PROM-12: an unchanged circuit was charged again after each deletion of another

**Found by** an independent test of tenancy.

**How it showed.** A quota of 10 MB was full after nine rounds, with one version of one circuit.

**Cause.** An object's name includes the tenant's deletion count, so each registration after a deletion made a copy.

**Fix.** A registration reuses the name of a stored object of that version.

**Cost.** One store listing for each registration.

**Test.** `CircuitVersionsTest.AnUnchangedCircuitIsChargedOnce`.
