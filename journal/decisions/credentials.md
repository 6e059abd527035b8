# Rotating the authority and revoking nodes

## Problem

In 0.3.0 a new authority meant a full outage, and a stolen node certificate stayed valid for up to two years.

## Rotation

| Option | Outcome |
|---|---|
| The old authority signs the new one, so that nobody needs new trust first | Rejected: every existing authority has `pathlen:0`, which forbids an intermediate |
| Trust both, renew the tenants, renew the nodes, drop the old one | Chosen |

Gateways are renewed after the tenants, because a tenant verifies its gateway. The cluster cannot see what a tenant trusts, so
the operator confirms that by revoking the tenant's old certificate.

One command performs every step that is safe and reports what it waits for. It keeps only a stage number: each node reports
the serial number and the digest of the trust that it uses, and the command compares those with the directory. A node reports
a change 6 s after it saw it, because its TLS stacks reload every 5 s.

etcd reloads its own certificate but not its authorities. So a metadata node reports the trust that it started with, and
must restart. That costs one election for each of the two changes of trust.

## Revocation

| Option | Outcome |
|---|---|
| A list in the cell's record, sent by the coordinator | Rejected: stores, metadata nodes and etcd must refuse a revoked coordinator without asking one |
| Revoke a name for all certificates before some time | Rejected: etcd checks only serial numbers |
| A block inside `authority.pem` | Rejected: etcd parses that file as certificates |
| An X.509 revocation list beside it | Chosen. Existing configuration files need no change |

The main thread reads the list, so a frozen disk cannot block an event loop. A TLS session compares one atomic counter before
each read and write, so open connections end too. etcd checks only new connections, which is a second reason for the restart.

The directory now records each node certificate that it replaces. Those that 0.3.0 replaced are unknown, and only a rotation
ends them.

## Tests

On a local cluster of 12 nodes, with a job every half second, a whole rotation took 30 s and a revocation 19 s, each with its
test's set-up and in one run. No job failed.

Those tests missed that both commands refused a directory for several hosts, because they opened it as a local cluster. A run by
the manual found it: 15 nodes on three loopback addresses, with copied files. After the fix, 101 of 101 jobs succeeded through
a rotation and the revocation of a worker, which then could not attach.
