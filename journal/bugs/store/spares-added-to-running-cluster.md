# Spares that `cluster up` added to a running cluster replaced nothing

**Found by** an independent test of the operator's tools.

**How it showed.** Both spares were `serving`, and 100 s after the loss of a store and a metadata node neither had taken
over.

**Cause.** A node reads its peers only at its start, and `up` compared only each node's own description.

**Fix.** A node's status lists the spares and coordinators of its configuration. `up` restarts, one at a time, the nodes
that lack one which they need, so an interrupted command is completed by its repetition. On several hosts,
`cluster status` names what a node lacks.

**Rejected.** Refusing spares too would stop `--store-groups` from growing a running cluster that has spare stores.

**Cost.** Adding a spare causes one failover of each shard. The field `NodeStatus.configured_peer_names` is new.

**Tests.** The two cases of `AddedPeersTest`.
