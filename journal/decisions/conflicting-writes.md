# Several writers of one name

## Problem

A store keeps the first version of a name that reaches it, and a write went to all three at once. Three writers, each near another store, left three versions, and no read, listing or
backup got past that name ([F26](../bugs/store/conflicting-writes-stop-backups.md)). Two writers did the same while a store was down.

## Who writes which name

| Name | Made unique by | Can two writers differ? |
|---|---|---|
| Key, circuit, plan, manifest | The content's digest | No |
| Input | A random suffix for each upload | No |
| Result | The leader's epoch and the task | No |
| Job record, state index, audit block, copy of a record | The commit in etcd from which it is written | Only in the encoding of two releases. Both mean the same, and the writer accepts the other |
| Public key | Generation and ring | **Yes**: it is random, and hosts can have different signing keys |
| Manifest entry | The key's digest | **Yes**: it names the key's store group |
| SEAL fingerprint, record of a compilation | The secret; the request | **Yes**: a random ciphertext; another release's plan |
| Study message and payload | Its path | **Yes**: a closure or share has several senders, and any sender can run on several hosts |

The last four rows are the kinds `kManifest` and `kStudy`, for which `HasSeveralWriters` holds.

## Options for new writes

| Option | Outcome |
|---|---|
| The sender or the digest in the name | Rejected on paper. Readers must then agree on one definition, closure or public key, which is the same problem. 0.5.0 would not find the names |
| A lock at the tenant's coordinator | Rejected on paper. It ends with a timeout or a failover while the write may be in flight, so the stores need a rule anyway |
| A digest that is committed in etcd first | Rejected on paper. If its writer ends, nobody has the content, and the name is lost. etcd would grow with the studies |
| **One store arbitrates** | Built. A version goes to slot 0 first, and to the others only if that has accepted it. A refused writer has the other stores copy the winner |

Slot 1 arbitrates for a writer that gets no answer from slot 0, and slot 2 never does. So there are at most two versions, and slot 2 decides between them.

The first version passed over slot 0 whenever the client remembered it as lagging. The directed test refuted that: an idle gateway still remembered an outage of slot 0 when slot 2 went down, and two versions
remained. A writer now passes over slot 0 only after slot 2 has answered it. That costs no availability, because without slot 2 a write needs slot 0 anyway.
The same test then showed that a distant slot 0 always counts as lagging, so every write now waits at least 0.3 s for it.

## Conflicts that are stored

We expected only a missing tie-break. The first test showed that **0.5.0 could also replace an acknowledged version**: A and B acknowledge v1 while C is down with v2. B loses its disk, and copies v2 from C.
A then sees two peers that agree, and overwrites v1. C was also recorded as in sync while it still had v2. Four rules now hold:

1. A store takes no write or repair of such a name until it has caught up.
2. During its catch-up it compares both peers' versions. If they differ, it takes that of a peer that is in sync. If neither is, it stores an **abstention**, a third version that no reader returns.
3. A store that knows of a conflict is not included, and saves no cursor, until it has seen all three versions and has joined the majority.
4. Three versions without an abstention prove that none was acknowledged. Once all three stores serve and are in sync, each takes the least digest.

An abstention is an ordinary object, so no format changes, and a store of 0.5.0 sees three versions and replaces none. A name without content was the first idea for it, but the repairer fills such a name
from any peer, and counts the store as incomplete meanwhile.

A scan waits 5 s for a majority, and then fails with the object's name. Only a backup continues, and lists the name in `undecided_names`. A decommissioning refuses before it seals the group, so it erases no version.
`study delete`, `keys generate --immediate` and `tenant delete` end an undecided name.

## The check

`ConflictHistoryTest` gives three writers in three zones one name per round, beside stray versions as 0.5.0 left them, a store that is down, and one that returns old or empty and gets a late write.
All 40 seeds failed before the change. A run of 1,500 seeds failed twice. Both histories had a second bad disk while a name was undecided: one lost the last copy, and in the other the name was decided for the wrong version.
The assumptions count a disk as lost until it is repaired, so the check now stops following a name at its abstention. Two ways to cover that case were rejected on paper. Keeping the survivors excluded makes every
restart of the group need both peers. A mark in their index entries needs a second lookup for each copied name.

The cluster's simulation then failed at seed 47. An arbiter had the only copy of a manifest entry when its group was sealed, the repetition wrote another version to the successor, and the decommissioning
failed for good with `ALREADY_EXISTS`. Such a write has found no acknowledged version in the sealed group, so the copy now keeps the successor's.

## Cost and limits

- Such a write takes one more round trip and `fsync`, and sends its content to the arbiter twice. The job path does not change.
- While slot 0 is down or paused, each takes 0.3 s longer, and the first up to 1 s.
- A write that failed after its arbiter accepted it now wins against a later one.
- During a rolling upgrade, gateways of 0.5.0 can still create conflicts, and stores of 0.5.0 still copy either version.
- A spare at first abstained from every conflict, which [lost acknowledged versions](../bugs/store/spare-abstains-from-acknowledged-version.md). It now uses the slots that were in sync when the previous epoch ended.
- Arbitration is within a group. Two writers that choose different overflow groups at the same instant can both succeed, as before.
