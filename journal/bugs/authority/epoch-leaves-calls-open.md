# A gateway kept the open calls of a certificate that only an epoch revoked

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** reading, as the cost of a fix of the [epoch](revoke-all-below-earlier-bound.md).

**How it showed.** A total loss had erased every record of a certificate with a future time. After `tenant revoke --all`, its streams
stayed open and its pings succeeded.

**Cause.** Only coordinators applied the epoch, because a gateway with an old one would refuse valid certificates.

**Fix.** If its epoch refuses a caller's certificate, the gateway sends the coordinator a read with that serial number, once a second
while the call is open. After `PERMISSION_DENIED`, it treats the number as revoked until the tenant's next settings. A ping waits for that response.

**Cost.** Up to three SHA-256 per call of a tenant that has an epoch. A certificate with the epoch's hash causes no request.

**Tests.** `RevocationTest.AnEpochEndsOpenStreamsAndRefusesEveryMethod` and `AnEpochRefusesTheFirstPing`, which fail without the fix,
and `TenantLimitsTest`.
