# A backup silently lacked the results of a shard that the leader did not know

**Found by** an independent test of the operator's tools.

**How it showed.** After `cluster up --shards 2` on a running cluster and two failovers, a backup verified, and its
restore lacked 3 of 3 results.

**Cause.** `GetCell` asked only the shards of the leader's configuration, and a backup copies the jobs of the tenants
that it reports.

**Fix.** Each shard reports the shards that its stubs name, and `GetCell` fails if the leader lacks one. A backup is also
refused if the stores have a tenant that no shard reports. `up` refuses a new shard while a coordinator or gateway runs.

**Cost.** One field of `GetCellResponse`. In that state `tenant list` fails too, until the coordinators are restarted.

**Tests.** Both cases of `UnknownShardTest`.
