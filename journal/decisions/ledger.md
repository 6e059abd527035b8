# Random identifiers and one grow-only ledger

## The problem

A tenant's identifier was its name plus a count of deletions. A tenant's serial number encoded its time and a hash of an epoch, and a node's came from
derived blocks of 16. All three inferred, after a loss, what nobody had recorded: which tenants and certificates had existed. A design review counted 1,602 lines
for that, and 1,250 for six separate records of facts that must outlast a restore. Each fix of an inference had produced the next case, and three known issues
remained: [L1](../bugs/authority/lost-tenant-reaches-successor.md) twice, and [L2](../bugs/authority/revoked-certificate-revived.md).

## The decision

**Identifiers are random, and irreversible facts form one grow-only set.**

- A tenant is `NAME~` and 128 random bits. A serial number has 63 random bits, and a top bit that no earlier release set.
- The ledger has the listed and revoked certificates of tenants and nodes, deletions, acknowledged generations, key restrictions, retention periods and
  withdrawals. The cluster directory, each coordinator and each backup hold a copy, and merge by union. It is the coordinators' former `acknowledged-keys` with
  more fields, so that file needed no conversion.
- A certificate is valid only if it is listed and not revoked.

## Revoking what no copy lists

The review proposed the sets `issued` and `revoked`. That fails for `tenant revoke --all`: a certificate that a restore has lost is not revoked, and a newer backup or
directory later lists it.

| Option | Result |
|---|---|
| Revoke the listed ones only | The revival above |
| Keep the bound on the time | Misses a certificate whose issuer's clock was ahead, which was a known issue |
| Count the bulk revocations, and store the count with each certificate | Two histories both reach count 1 |
| Store the set of known bulk revocations with each certificate | Correct, but quadratic in size. It is the model in `CertificateSetTest` |
| **A random entry for each bulk revocation, applied in the merge** | Chosen. A merge revokes what only one copy lists if the other has an entry that the first lacks. It agreed with the model in 200 histories of 60 steps on 4 copies |

A revocation removes the listing, so checking a certificate is one binary search. It was a linear search and two scans for bounds.

## Nodes

| Option | Result |
|---|---|
| A list of valid certificates on every host | Adding a worker or renewing would need a new file on all hosts |
| Nodes exchange that list | A stolen host's list would list its own certificate again, and a node that was down during a renewal would trust no peer from which to learn |
| Derived blocks | Serial numbers recur, and a renewal after a total loss uses revoked ones |
| **The signed revocation list carries the listing, and a certificate names the bulk revocations that it follows** | Chosen. A node accepts a certificate that is listed or follows all of them. Only `revoke-node` changes the list, as before |

The rest of this section is **superseded**: [etcd and the homes now apply bulk revocations too](../bugs/authority/etcd-accepts-unlisted-certificate.md).

Homes apply only the revoked serial numbers. A home can have a revocation that the cluster has lost, which no later certificate follows. Enforcing it would repeat L2's
second half.

**etcd reads only serial numbers.** It accepts a coordinator's or metadata node's certificate that no copy of the ledger has, also after `revoke-node`. The derived
blocks covered that case, so it is a loss. It needs a certificate that was issued while no coordinator ran or that a total loss has erased, and `rotate-authority` ends it.
(For a certificate of b65e0cf8 an old directory sufficed, so [its blocks are still revoked](../bugs/authority/revocation-omits-derived-serials.md).)
These were considered and not built:

| Option | Why not |
|---|---|
| The leaf certificates as etcd's trusted file | etcd reads it at its start, so each renewal would need a restart |
| A host name for each revocation in `--client-cert-allowed-hostname` | An operator who copies and restarts host by host would lock out the coordinators whose files come later |

## What a union cannot know

A fact that every copy has lost is gone. The [generation log](../bugs/backup/retired-generation-after-restore.md) detects that case, so it stays, with its entries
that precede a commit. A local restore now uses it for nodes too: without that proof, it replaces every node's certificate. On several hosts it cannot, because the
nodes already run, and the operator repeats `revoke-node`. Revoking all certificates in each renewal that reaches no node was rejected: if the hosts had merely been stopped,
the operator's commands would refuse all of them afterwards.

Moving the generation log's entries into the ledger would delete only two maps. Its identifier, its anchor file and the resignation of a leader that cannot write it would all stay, and every
certificate would then reopen the interval in which a crash invalidates the proof. The SEAL fingerprints stay in their own files, because each has up to 1 MiB and the ledger is rewritten and exchanged whole.

## Names

Random identifiers end the collisions, but a name can now mean several tenants. Commands then refuse it and print the identifiers. Reusing the record of a failed creation for any
home, as before, would have joined two hospitals through a backup of that record. The staged certificate in the home now identifies an interrupted creation, which replaced the
`.undelivered` markers.

If the ledger has an undeleted tenant that a restore has lost, `tenant create` with a new home cannot tell which hospital is meant.

| Option | Result |
|---|---|
| Refuse unless the home, its recorded path or the identifier is given | Built. It broke the manual's step after a restore, because the home is at the hospital by then |
| Create a new tenant in that case | Built. The lost tenant's certificates silently stayed refused, and two tests of that step failed |
| **The name belongs to that tenant until its deletion** | Chosen, as without a restore. The command says that the earlier certificates work |

## Earlier releases

Their tenants keep their identifiers. Their lists of certificates were incomplete, so those certificates need no listing. `src/migration/legacy_serials` still applies their
bounds and epochs, because converting a bound into serial numbers would let an old directory list a certificate that it had covered. The directory's files become a ledger at its first use.

## Cost

- A certificate that followed every surviving copy is refused, and must be issued again. It used to keep working.
- 33 more bytes in each object name and job record, about 30 in the tenant's record for each valid certificate, and 17 in a node's certificate for each `revoke-node`.
- Each command that changes a tenant exchanges the whole ledger with the coordinators.
- The certificate of an interrupted command stays listed until it is revoked.

## The cost of many certificates

Each `tenant issue-certificate` reads, exchanges and rewrites the whole ledger, so its time grows with the number of certificates. Issuing
8,191 from six threads and revoking them took 300 s on a busy machine, and exceeded 600 s at a load average of 100. The ledger
then had about 200 kB. b65e0cf8 was not timed.

The guess that the ledger caused most of that time was wrong. With one certificate, a command already takes about 170 ms of processor time, and 80 ms in the coordinators and gateways.
The largest entry of its profile at 8,192 certificates was the merge, which built a tree and formatted each serial number. It is now one pass over the two sorted lists.

| Milliseconds of processor time for one command, three runs | Command | Coordinators and gateways |
|---|---|---|
| 1 certificate, before | 162, 169, 186 | 70, 80, 88 |
| 1 certificate, after | 152, 161, 185 | 72, 74, 83 |
| 8,192, before | 198, 195, 269 | 121, 119, 168 |
| 8,192, after | 177, 174, 227 | 103, 102, 135 |

Each figure is the mean of 20 commands on a busy machine, with both versions running at once. Running them in turn gave the new one 30% more at one certificate in five of five pairs, which that method did not show, and which is unexplained.

**The growth remains linear**, at 10 to 25% of the command's time at 8,192. The command exchanges the whole ledger three times, and the tenant's record in etcd, its copy in the stores and each gateway's
update hold every certificate. A constant cost needs all of those to carry only additions, and was not built.

## The cost with many tenants

Each change reads, sends and writes the whole ledger, so we suspected it when a benchmark's driver took 284 s to set up 400 tenants. It is not the cause. On a machine at load 95, three runs each:

| Command | With 4 tenants | With 404, and a ledger of 33 kB |
|---|---|---|
| `tenant create` | 0.31 to 0.36 s | 0.23 to 0.32 s |
| `tenant issue-certificate` | 0.29 to 0.37 s | 0.29 to 0.32 s |

Both use 0.15 to 0.20 s of CPU time, mostly in the kernel, OpenSSL and the process's start. Four commands at a time created the 400 in 54 s. The driver also registers circuits, generates keys and encrypts its batches. Sending only the changed entry was therefore not built.

## Rules in 0.5.0

A revocation covers all of the node's certificates, also those that no copy of the ledger lists. etcd refuses those after its restart, and
a hospital once its home has the new `tls/revoked.pem`, which `tenant issue-certificate` writes. A node that uses an unlisted certificate loses its
access when any node is revoked, until you copy its files. If a coordinator or metadata node may have an unlisted certificate of a release
before 0.4.0, `revoke-node` applies the revocation, fails with `FAILED_PRECONDITION`, and names the remedy.

If every copy has lost a tenant's certificate, it is refused: run `tenant issue-certificate`. If every copy has lost a revocation or
deletion, repeat that command. Restoring a local cluster whose coordinators have lost their logs replaces all node certificates by itself.

A certificate is valid only while the ledger lists it. That of an interrupted command may stay
listed until you revoke it. One that a release before 0.5.0 issued needs no listing.

Each tenant has a random identifier, `NAME~` and 32 hexadecimal digits. It is the `tenant` of its `client.json`, the `tenant_id` of
JSON output, and appears in logs. A new tenant with a deleted or forgotten one's name needs a new home, and shares nothing with it.
Restores can leave several tenants with one name. A command then gives `INVALID_ARGUMENT` and lists their identifiers, which it
accepts as NAME. Tenants of earlier releases keep the identifiers `NAME`, `NAME~2` and so on; pass the first as `NAME~1`.
