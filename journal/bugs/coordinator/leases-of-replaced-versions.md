# Leases of replaced versions use the key quota, and are lost in a failover (K47, K52)

**Found by** a review of the journal. Both follow from the [leases](../client/scorer-stops-after-rotation.md#leases) that let a scorer survive a rotation.

| ID | How it shows | Cause |
|---|---|---|
| K47 | A scorer with a `submit` certificate keeps the keys of a replaced version in each new generation. An administrator's `keys extend` then gets `LIMIT_EXCEEDED` | Only a rotation puts the required keys first. The leased ones count toward the quota afterward |
| K52 | Such a scorer gets `MISSING_KEY` after a rotation within 10 s of a failover or a tenant's move, or beside eight other leased versions | Leases are only in the coordinator's memory, and a rotation lists eight |

**Open.** G5 keeps the exception of 0.5.0 for replaced versions. Each way to end K47 breaks another promise, so none was built:

| Option | What it breaks |
|---|---|
| Ignore the leases of `submit` certificates, which would restore G5's first wording | Their scorers survive a rotation only if the lease changes the new generation's keys |
| Count leased keys apart from the quota | The quota bounds the keys of one generation. An administrator could mark any key as leased, and store twice as much |
| Let an extension remove leased keys | Accepted jobs name their manifest, and need its keys until they finish. Draining those jobs and deleting keys is what a rotation does |
| Keep the keys of every replaced version, whether or not it is leased | The first wording would hold, but no rotation would free the quota any more |
| Leave part of the quota free | An extension can need all of it |

So W4, G5's first wording, cannot return. Take two histories that differ only in whether a `submit` certificate's scorer runs a replaced version. If the rotation's keys are equal in both, they either lack that version's keys,
and the scorer fails, or keep them for a version that nobody uses. If they differ, that certificate has changed the keys.

A rotation already puts the required keys first, so an administrator is never blocked and need not close the scorers. But the refusal advised fewer keys or a larger quota. It now names `keys generate` if the generation has keys that no registered
circuit needs. `test_a_rotation_frees_the_key_quota_that_a_scorer_uses` fails with 0.5.0, at that advice.

**Test.** The first of `test_known_client_issues.py` expects the failure of K47.

## K52 after a failover or a move

**Fix.** For 12 s after a shard's start, `GetTenant` says that the leases of a tenant that it has loaded may be incomplete. Every running client renews its leases within that time. A rotation then waits and asks again,
but only if its selection omits a key of the current generation or changes the parameters, since a version that runs now can miss no other key. An immediate rotation takes no leases and never waits.

Storing the leases was rejected again: it needs a stored format, and a commit whenever a scorer starts or ends.

**Tests.** `test_scorer_survives_a_rotation_right_after_a_move_of_its_tenant` failed before the fix. `OnlyTheLeasesOfAnEarlierLeadersTenantsMayBeMissing` covers the interval.

**Cost.** Such a rotation takes up to 12 s longer. One field in two responses; a coordinator, gateway or rotating client of 0.5.0 behaves as before.

**Remains.** The documented limit of eight versions, and a scorer that reaches no gateway in those 12 s.
