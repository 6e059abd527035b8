# Studies: exact totals from masked contributions

## Problem

Nearly every published use of encrypted computation in hospitals pools several sites, and a Keylease job has one hospital's key. The
workaround let one party read every table. `switch_key` was no way to share a result either: whoever has a switch key and its target's
secret can recover the sender's secret.

A hospital can compute on its own records in the clear. Summaries, survival curves, regressions and allele tests therefore need only
the **sum** of the hospitals' vectors.

## Options

The figures are from prototypes without servers, on one core of a busy machine.

| Option | Result |
|---|---|
| Contributions under a collective CKKS public key, as is usual | A member that adds a constant to its c1 and receives the result learned all 16,384 coefficients of the collective secret from one release, despite smudging. That secret decrypts every input |
| The same, with proofs | Needs lattice proofs of knowledge and range |
| Shamir sharing, such as 27 of 40 | Shares depend on the set of active parties, so a retry gives a second sample. Lattigo's security notes call every retry insecure |
| All 40 of 40 | One absence blocks everything, and one dishonest holder can alter a total (below) |
| Multi-key CKKS | Every contributor must return to decrypt |
| Masked totals, converted to a threshold CKKS ciphertext | Worked, and would hide the totals too. But a log-rank test took N = 32768, 181 MB of keys and had an error bound of 0.1, and was refused for 1 to 20,000 at risk. Left for later |
| **Masked totals under replicated subkeys** | Exact. A survival table took 3 ms to contribute and 0.14 s to approve, and a million variants 0.22 s and 5.4 s |

## Protocol

Of k holders with threshold t, each set of k − t + 1 shares a 32-byte **subkey**. Any t holders have all subkeys, and t − 1 lack one.
3 of 7 has 21. A subkey's first holder derives it and seals it to the others, who check it against its public key, and all k sign
the generation. A study's definition embeds that generation, so its digest pins every key.

1. A member appends a linear checksum, and adds one AES-CTR stream per subkey. Each stream's key is exported from an HPKE
   encapsulation to that subkey, bound to study, round, member and subkey. The ephemeral keys [follow from the member's secret and its data](../bugs/studies/contribution-after-restore.md), so other data never reuses a mask.
2. The aggregator, or a holder that sees every contribution, closes the round with a contributor set.
3. A holder checks the signed headers, synchronizes its decision to its log, and signs the set with the digests of its shares.
4. Given a quorum, any t holders upload the shares. A share is one subkey's sum of masks, encrypted for the recipients. It is a function of
   the subkey and the set alone, ephemeral keys included, so every retry and every holder gives the same bytes.
5. A recipient subtracts the shares, and verifies the checksum.

OpenSSL 3.0 has no HPKE. `hpke.cc` composes it from X25519, HKDF and ChaCha20-Poly1305, and matches the RFC's vectors.

## What a review of the prototype found

| Finding | Change |
|---|---|
| The first overlap rule compared studies in pairs. A ∪ {v}, B and A ∪ B differ by ten members each, yet T1 + T2 − T3 was exactly v's contribution | Group the members by all sets that contain them. Every linear combination of totals is one of whole groups |
| Three quorums need not share an honest holder, so nobody saw all three sets | Order the sets (next section) |
| At 4 of 8, three dishonest holders were a subkey's only approvers, and 8,145 opened as 9,145. The checksum is public and linear | The quorum is max(⌈(k + t)/2⌉, 2t − 1), and k < 2t − 1 is refused. A share needs t matching digests, which also outvotes one holder's faulty core |
| A holder restored from `keys backup` had its seeds but no approvals, and could approve a second set | The generation names each log by a random identifier, and backups omit the log |
| One all-zero ephemeral key blocked a closed round for ever | The gateway verifies signature, sender and keys before it stores a message |

## A history that can merge

The review proposed a chain: each set names its predecessor, and a holder approves one set per position. That is consensus without a way out.
If two studies close together, or a restore loses the last closure, the holders split 4 to 3 at one position, and no later study ever runs.

Instead an entry names any number of parents, and a holder approves one that precedes or follows **every entry that it has approved**. Two
released entries share an honest approver, so one is the other's ancestor. Digests exclude cycles, so the last has all the others among its
ancestors, and its approvers have checked them together. After a fork, the next holder writes an entry with both heads as parents. Shares
depend on the set and not on its position, so approving it again releases nothing new.

Ancestors include entries that never got a quorum, which only makes the rule stricter. Two consequences needed care:

- After one `--allow-overlap`, a small group exists for ever, and every later round and study would be refused. A holder therefore skips the check for members that it
  has itself approved, if it has also had all of the new ancestors' sets before ([the first version](../bugs/client/study-overlap-exemption.md) omitted that). Skipping it for the members of any ancestor looks the same, but is wrong, because the operator can invent ancestors.
- A study with `min_members` 3 could split one with 10. A group must reach the largest minimum of its sets.

`tests/models/study_approvals.pml` lets the operator choose every history of three entries. Honest holders are independent, so it runs them one
after another, which keeps 3 of 7 at 2.4 million states. It refutes nine planted mistakes, among them the first four findings and both wrong shortcuts above.
It has one generation. `study_handover.pml` checks the counts of the next section, and refutes four planted mistakes.

## Replacing holders

Quorums of different generations need not intersect, and at first new holders learned the history only from the operator. A tester showed that an honest one
could lose it: after a study of 14 members, a restore from before it and seven new holders, a study of 13 was released while the old holders stayed offline.

| Option | Result |
|---|---|
| Tell the old holders to run `sync` first | Only a warning, and nothing against a dishonest operator |
| Each contribution names its member's earlier studies, and a holder must know their outcomes | Not built, because it is unsound. Release A ∪ B ∪ {v}, back up, release A, restore and replace the holders. No member of B can name the lost study, so B passes and isolates v. An abandoned study also has no provable outcome |
| **The old holders hand over their logs** | Needs no new message type, and one entry per old holder |

1. A holder list names its predecessor's **roster**: the digest of that list, its own predecessor and its holders' log identifiers. The generation's number is left out,
   so the aggregator can repeat a list that a restore has lost, even after it has tried another.
2. Once all new holders have dealt, each old holder logs and signs a **handover**: a history entry without members that names the new roster and follows its whole log.
   It then approves no further study, and hands over to no other roster. Later rounds of a fit that it has approved have the same members, so they continue.
3. A new holder confirms only after it has logged the ancestors of ⌈(k + t)/2⌉ handovers. Every old quorum, past or future, and the handovers to any other roster have an honest holder among those,
   so the new log has every set that can be released. The next handover passes them on.
4. A restore from before the first generation would allow a second one without a predecessor. So a member's home records the first roster when it first contributes, and refuses any other.

A first draft placed the handover like any entry, which reuses an equal one that is ordered with all others. A holder that had approved a set after another
holder's handover would then have signed that handover, which lacks the set. A handover's parents are now always the log's heads.

A tester then corrected a holder list of 3 of 7 with a second `keys generate`, after some old holders had handed over to the first. After three handovers, the other four went to the
second list, and neither could ever start. So the aggregator now refuses another list while the remaining old holders are too few for it. After one handover, the second list got enough, but
that holder's `sync` failed before its confirmation, every time. It now ignores its own earlier handover once the others' suffice. Handovers that race with the second command, or that a restore hides, can still split.

The costs: a study that no quorum has approved ends with its generation, and a consortium with too few logs left, such as 4 of 7, cannot replace its holders.
No option overrides that, because another consortium has the same effect and makes the empty history plain. Four limits remained in 0.5.0. The last three were fixed later: [two successors](../bugs/studies/two-successors-of-three-holders.md),
[a second home](../bugs/studies/rollback-and-other-consortia.md) and [the first roster](../bugs/studies/first-roster-not-backed-up.md).

- A generation with t dishonest holders can drop the history, even if it runs no study.
- 2 of 3 needs only two handovers, or it could never replace a lost holder. They still cover every quorum, but one dishonest holder and the operator can start two successors.
- A holder that confirms from a second home, and then approves from the first, lacks the handed-over entries, and counts as dishonest.
- `keys backup` omits the first roster. After a study of 5 and a restore from before the first generation, new holders released a study of 4 members that had all lost `HOME/studies/`.

## Servers

The design had the coordinator commit each message's reference. That would have added a table to etcd, with its own archive, move and restore. Messages
are instead immutable objects in the tenant's home groups, where the first write of a name stays. Backups, moves and the deletion of a tenant then needed
no new code. The coordinator commits only an audit event, before the write.

A count of stored bytes would need a record too, and a listing per write is linear in all studies. But a definition bounds its study: the paths are
finite, and payloads have one size. So the quota is checked once, at creation.

Seeds are not stored in `secrets/`. Their ciphertexts under the identity key are on the operator's disks anyway, so a copy would protect nothing, and would
need a new backup for each generation. Clients poll, at a quarter of the time that they have waited, between 50 ms and 2 s; a long poll would have needed state in the coordinator.

## Numbers

The prototype summed modulo 2^64. With room for 2^24 records, that leaves a resolution of 2^-39 of the range, and a range of 0 to 10^6 around a
standard deviation of 10 would give a variance of 400 records only to about 10^-5 (calculated). A second word for the fraction would reveal the sum of the members' fractions. Words therefore have 128
bits, with 80 for the fraction. One word also holds four 32-bit counts, so a variant still takes 16 bytes.

The first version centered each column on the middle of its range. With a range of 0 to 100,000 around values below 23, every feature was nearly −1, and standard
errors differed from statsmodels' by 4·10^-9 to 3·10^-8. The origin is now the point of the range that is nearest to zero. A tester then found that ages in a range
up to 10^12 gave a variance of 498.84 for 499.26, and 0 with 10^15. A recipient now bounds the rounding error from the totals, and refuses such a result.

A logistic fit takes one round per Newton step. The design had members check coefficients that someone proposes. Each member now derives them from the
exact totals, so there is nothing to propose.

Records are read through a plan with one input, which the circuit parser builds from the analysis. The CSV reader, Python's tables, categories, missing values and the
check for rows of totals are therefore those of a job.

`make study-check` times studies from their creation to the result, with two of seven holders absent. The 38 other homes and the cluster shared six cores of a busy AMD EPYC.
In one run each, 400,000 patients took 19 s for survival curves over 3,650 days and 40 s for a logistic fit with 30 features, and a million variants took 20 s. In a profile of the
curve, two thirds was Python's check for rows of totals, which formats unread columns as text.

The curve later took 56 s at a load of 70 on 32 cores. That check had gained a search for subtotals in four unread columns, so each row made up to 40 lookups in ordered maps of 4,096 groups.
One hash lookup per key column cut its C++ part from 66 to 22 µs per row (one profile each), and a path for plain numbers cut the formatting from 1.5 to 0.8 µs per cell (three alternating runs).
The three studies then took 21 s, 56 s and 35 s, at a load of about 200.

## Delivery

`job deliver` decrypts and checks a `publish` result, signs the rows with recipient, job and circuit, and seals them with HPKE. The recipient is inside the signature,
or it could pass the file on as a delivery to a third party. Row labels stay in the hospital, and a skipped record keeps its empty row, so positions still match.

No key switches to another tenant's target any more. That removed the markers which recorded when such a target had arrived in a home.

## Rules in 0.5.0

Subtracting the totals of studies with different contributors can reveal one hospital's part. So each holder groups the members by the approved
studies that contain them, deleted ones included, and refuses a set of contributors if a group is smaller than those studies' `min_members`.
After a study of 40 members, one of 30 passes and one of 39 does not. A set that the holder has approved before passes again, unless a new one has been approved since.
`close --allow-overlap` and `sync NAME --allow-overlap` accept the risk. The small group then stays, so every new set of contributors needs them too.
