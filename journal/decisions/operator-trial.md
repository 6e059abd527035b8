# A new operator's trial

A model that had written none of the code ran the operator's and the hospital's commands from the manual alone. The local cluster had
8 workers, 2 shards, 2 store groups and spares, and a benchmark of about 350 verified jobs a minute ran beside it.

## What held

| Trial | Result |
|---|---|
| The catalog; the role `submit`; deletion of a circuit, a target and a tenant; a new tenant of the same name | As documented |
| SIGKILL of both active coordinators, a spare replacing a store, revocation of a worker, a gateway and a metadata node, and a backup | 1,397 of 1,397 jobs verified. The audit log and the job counts were complete |
| A replaced store, the start of an authority rotation with an encrypted key, and two backups | 528 of 528 jobs verified |
| Restore onto empty disks, also after a spare had taken a slot, after a rotation and after SIGKILL of a restore | Both hospitals' results returned. Revocations and deletions were reapplied, and newer keys were detected |
| A ward with a catalog model, a signing request and an idempotency key, across a prepared generation | The same job; a stale batch was refused |

## Defects

Each one's test failed before its fix. Those of the last two rows were seen in the trial instead.

| Defect | Fix |
|---|---|
| `core_seconds` was 0 for every tenant outside shard 0 | The scheduler's message to a shard has the compute time |
| A backup of another cluster, or of one that was initialized again after losing its disks, replaced the only good backup | The index lists its tenants. A cluster that lacks one, or has other stores, is refused |
| After a failed restore, `cluster up` served without refusing published outputs | `DIR/unfinished-restore` makes `up`, `start` of a gateway, `init` and `backup` fail, and a repeated restore resumes |
| A restore offered a model again that had been withdrawn after the backup | `DIR/withdrawn-models/` records withdrawals. `restore`, `up` and `init` reapply them once the gateways serve |
| For a tenant that was newer than the backup, `tenant create` and `issue-certificate` each referred to the other | `create` asks the cluster, not only the directory |
| `keys generate` with a `submit` certificate left a secret in a ward's home. A ward was told to copy the secret | The client checks its role first; a ward has its own message |
| `run --check` of a catalog model ran the job before its refusal | It is refused first |
| `rotate-authority` listed `NAME~2`, which no command accepts. No command showed which certificates to reissue as `submit` | It lists names, and `tenant list` shows roles |
| A home with only the old authority got OpenSSL's error and no remedy | The message names the rotation |
| The dashboard's bars showed half of the resident bytes | They include cached expansions |

## Wrong guesses and rejected fixes

- A restore writes to the topology's three stores, while the restored records may name a spare instead of one. That loses nothing: each object
  is on one of the two that stay, and the spare copies from both before it serves.
- A marker that says "the stores are refilled" would survive the erasure of the disks, and the next attempt would serve empty stores. So a restore
  skips the refill only if the metadata nodes also have a log.
- The marker is in the operator's directory, so it cannot stop a gateway that systemd starts on another host. Rewriting the tenants' records
  before the metadata exists would, but it needs a second writer of that format.

Not tried: a certificate's actual expiry, and a restore on several hosts.

## Rules in 0.5.0

A node's status names each of these conditions.

| Failure | Effect | Action |
|---|---|---|
| etcd keeps exiting on two metadata nodes | They start it again every 5 s | Remove the reported cause. If both databases are corrupt, use the override |
| A coordinator cannot write its generation log | At the next key rotation it resigns, at most once a minute, and reports the cause. Without a healthy standby, `keys generate` fails | Repair its disk |
| A coordinator is `degraded`, because a tenant is waiting for its move | The move ends once the target shard has a leader | Start that shard's coordinators |
| A worker reports that it reaches no quorum of a store group | Workers that reach the group take its tasks | Repair the link or the group |
| Nodes log `name_lookup_slow` | A name server is down, and new connections take longer | Repair it |

`keylease cluster recover-metadata DIR --accept-data-loss` restarts etcd from the most recent log among the running
metadata nodes, and names the nodes whose logs it did not consider. It refuses while a running node does not respond
or most voters run, and never chooses a log of another cluster or from before a restore. The missing nodes must be
stopped, not merely unreachable. Writes resume once a second metadata node, empty or not, has joined.

To undo a restore, stop the cluster and put back the earlier directories of **all** stores and metadata nodes. A store group
that was added after the restore sets its data aside and joins empty. Then
repeat each `tenant delete` that followed the restore. On several hosts, also run `cluster init` before tenants connect,
which applies the ledger. Keep the coordinators' directories, or `DIR/generation-logs/`:
they retire the generations that tenants have replaced since, and those tenants must run `keys generate`. They also keep
retention periods that were extended since. Other settings return to their earlier values.
