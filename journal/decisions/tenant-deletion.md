# Roles and deletions

## Roles

The role is part of the certificate's URI. A list of serial numbers in the tenant's record would fail open: a restore of
an older record would turn a ward into an administrator. An older node cannot parse the longer URI and refuses it. The
gateway lists the methods that `submit` may call, so a new method is refused by default and before its payload arrives.
The shard has the same list for its operations.

## A new tenant of the same name

The counted identifier is superseded by [random ones](ledger.md).

A store's tombstones are permanent, which is what stops late writes. So after `tenants/NAME/` is deleted, that prefix is
unusable. Workers' minimum generations and the caches by object name have the same problem.

| Option | Why not, or why |
|---|---|
| Never reuse a name | Operators expect to |
| Keep the name, revoke every serial number, and delete objects one by one | A certificate that the directory does not know would reach the new tenant, and an equal circuit would hit its tombstone |
| Add an incarnation number to every record, object name and cache key | Touches every role and stored format |
| **The next tenant has the identifier `NAME~2`** | Chosen. Only the operator's commands map a name to it |

The deleted tenant keeps its record, which refuses its certificates and owns its audit log and usage. Each term sets its
minimum generation above every generation, so a worker that was cut off drops its keys when it attaches. A worker's
cached plans of that tenant stay until they are evicted.

## Circuits

A deleted circuit's object name cannot be written again either, so new names carry the tenant's count of deletions. A
registration that raced with a deletion has the old count, and is repeated. Plans are not deleted: a result is useless
without its plan, and no index says which plans the stored results use. They keep counting toward the circuit quota.

## Targets

Removing the switch key from the manifest would not help, since the target's holder may have used it to recover the
generation's secret. So the deletion of a target replaces that generation, and ordinary collection removes the key.
