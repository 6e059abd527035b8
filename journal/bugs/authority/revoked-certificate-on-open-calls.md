# SEC-7: a revoked certificate opened streams, and a waiting call got its result

**Found by** an independent test of tenancy.

**How it showed.** A revoked certificate opened 32,768 idle `StreamJobs` calls on each gateway, which used up its
tenant's memory quota. A call that had waited since before a revocation got a result that was computed after it. `Ping`
succeeded for revoked certificates, and a deleted tenant's circuits were still compiled.

**Cause.** The gateway checked revocations in the admission of most methods, which streams and pings skip, and never
learned of a deletion. The coordinator authorized a request only before it waited.

**Fix.**

- One function runs every method of the gateway. It checks the certificate at the start, cancels the handler as soon as
  the certificate is refused, and checks again, also for expiry, before it sends. A stream checks before each message.
- A response that the client has not read yet is discarded at a revocation. A refused call releases its memory without
  waiting for the client.
- The coordinator tells the gateways of deletions. It authorizes each request again before its response, so a gateway
  that lags sends nothing either, and it records no `read_result` for such a request.

**Cost.** A second check per call on both nodes, and the field `CoordinatorToGateway.Tenant.is_deleted`. A call that is
in progress at its revocation gets `PERMISSION_DENIED` even if it has had its effect.

**Tests.** `RevocationTest.ARevocationEndsOpenStreamsAndRefusesEveryMethod`,
`ADeletionEndsOpenStreamsAndRefusesEveryMethod` and `AWaitingCallGetsNoResultAfterItsRevocation`.
