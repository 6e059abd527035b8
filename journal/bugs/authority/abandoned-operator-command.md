# An operator's failed command undid a later one

**Found by** reading the limit of [the fence for circuit changes](../coordinator/delayed-circuit-change.md).

**How it showed.** A proxy held the request of `tenant update --retention 1`, and the command was killed.
`tenant update --retention 3600` then succeeded. When the proxy delivered the first request, the retention became 1 s,
which deletes results. Nothing stopped a late move, drain, undrain, tenant deletion, publication or withdrawal either.

**Cause.** A `request_id` stops only the repetition of a request that has been applied.

**Fix.** Each of these commands first reads a revision, and its request is refused once a later command has raised it. A
command that still waits reads it again and repeats. Tenants' and the cell's records have an `operator_revision`, and the
catalog uses the revisions of circuit names. A command that finds nothing to change raises the revision too, since it has
confirmed the state. So does a new certificate, so that a late deletion does not follow a repeated `tenant create`. A move
raises it only in its last shard, because the others forward the same request.

A repeated request also logged its certificate twice, as an independent test of the operator's tools suspected. A serial
number that the record has is now ignored.

Revocations, store groups and a tenant's first creation need no fence, because no command reverses them. A failed command
can still take effect while no later one has succeeded.

**Cost.** One more call per command, and one commit for a command that changes nothing. `catalog withdraw` now also calls
a coordinator directly, as `catalog publish` does. Two records and four requests have a new field.

**Tests.** `AbandonedCommandTest`.
