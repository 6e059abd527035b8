# Promises that became weaker, and documents that disagreed

## The problem

A reader who wrote none of the code listed every promise of 0.5.0, and compared the list with those of 0.4.0 (b65e0cf8) and 2e55e21. It found 17 places where a promise had become weaker
or was no longer stated, and 14 where two documents disagreed. Most had one of two causes. A bug had been answered with a sentence in the manual instead of a fix. Or the manual had been
shortened, and a rule that users rely on had left with the detail around it.

The options for each were to restore the promise in the code, to state it again where the code had always kept it, or to show why the design needs the change. Rewording a promise to fit a bug was not one.

## The weaker promises

The labels are those of that list. They are unrelated to the W labels of older entries.

| | What became weaker | Decision |
|---|---|---|
| W1 | A flipped bit in a task is missed once in 2^23, where two runs missed none | **Needed.** A second run doubles the cost of every job, and misses a defective core, which [the check](linear-check.md) finds. Probation keeps a task's risk within 2^-40, the level of the noise bound. `worker.linear_checks=off` gives the earlier protection |
| W2 | A program that packs slots itself could change merged jobs | **Restored**: [merging needs the encryptor's consent](../bugs/client/merging-without-consent.md) |
| W3 | The client's checks detect a corrupt ciphertext "where" it decrypts to noise, instead of "which" does | **The earlier sentence was false.** CKKS is malleable: adding a small plaintext gives a valid ciphertext of a nearby value. Accidental changes are left to checksums and to the workers' checks, and P1 covers them as before |
| W4 | A `submit` certificate can keep a replaced version in use | **Needed.** A running scorer must survive a rotation, and [no rotation can serve both](../bugs/coordinator/leases-of-replaced-versions.md) |
| W5 | Progress also needs the stores to reach etcd | **Needed.** A restart beside a lost store requires a record outside the stores, as [the Spin model shows](../bugs/store/writes-need-etcd-beside-lost-store.md). Relaying that record through a writer is not refuted |
| W6 | G7 had no time limit | **Stated again**: 60 s. The fault check's probe had never stopped enforcing it |
| W7 | "No job fails" when a machine crashes had become "the cluster keeps working" | **Stated again** in G7 and the README. The probe fails on any failed job. Four crashes under one part still end its job, or one bad task could crash the whole pool in turn, and G7 says so. A tester then showed that [pauses counted too](../bugs/scheduler/silence-counts-as-crash.md) |
| W8 | The default quotas do not keep one tenant from filling the stores | **Restored for inputs**: admission [reserves the space](../bugs/coordinator/backlog-fills-stores.md), so a backlog waits in its client. **Needed for results**: they stay until they are deleted (G3), and no default fits both a laptop and a cluster of petabytes. A default that follows the stores' size would refuse a lone tenant's jobs beside free disks. The manual tells the operator to set that quota |
| W9 | A small job could wait for its tenant's huge one | **Restored** by [work conservation](work-conservation.md) |
| W10 | `job list` omits a job for up to 3 s while its submission waits | **Not weaker.** A [provisional job](held-inputs.md) is not accepted, and no caller has its record. Before 0.5.0 it was not listed until its commit either. The architecture page now says so |
| W11 | Clients of 0.4.0 refuse some plans, and no key switches to another tenant's target | **The second is needed**: a target's holder can recover the secret of each generation that switches to it. Deliveries replace it. The first stays a known issue, because a request for a plan does not name its client's release |
| W12 | A missing secret gives empty outputs and `unreadable_outputs`, instead of failing the result | **Needed.** One deleted target [hid all other outputs](../bugs/client/deleted-target-hides-other-outputs.md) of a result for good, against G3. An empty output is not a number, and a delivery refuses it |
| W13 | Snapshots keep deleted data until they expire; a loss can be a warning; a repeated backup skipped unchanged files | **The last is restored.** The others are **needed**: a backup that replaces its predecessor destroys the only copy of what the cluster has lost, and one that is refused after a loss leaves all newer results without a copy. See [snapshots](backup-snapshots.md) |
| W14 | The client applies a converted model's last step, and learns its argument | **Needed.** On the workers, a rare outcome's probabilities [were mostly noise](final-link-on-client.md). The secret's holder can invert a monotonic link anyway. `link="server"` and `publish` keep it on the workers |
| W15 | A subtotal passes if chance explains it | **No fix is possible** for a subtotal with [the same bytes](../bugs/records/equal-bytes.md) as a patient. The earlier sentence promised more than any release did |
| W16 | `AsyncClient` lacks studies; a decommissioning deletes; a tree's stage reads more than two keys | **Not weaker.** Each exception came with a feature of 0.5.0, and nothing that an earlier program did has changed |
| W17 | Behaviour that the shorter manual dropped | **Stated again**: standard input, `--output -`, progress lines, the filters of `job list`, resumed uploads, the fields of a job, the refusal of shared hosts, `replace-store`, the four crashes, and the wiping of secrets. The first two, the filters and the fields were run on a cluster first, and the others read in the code. `transfer_timeout_s` and the store's 1 GiB were already there |

## The contradictions

| | Between | Resolution |
|---|---|---|
| X1 | "Never wrong" and the two probabilities | The promises name the assumptions, and the README links to them |
| X20 | G1 and the idempotency key of a failed job | [G1 names the exception](../bugs/client/exceptions-to-g1-and-g4.md), which the manual had before G1 had its sentence |
| X21 | G4 and `drain_timeout_s`; G3 and G9 and a loss of metadata | The second is beyond the assumptions, which the promises now name. G4 names the setting, for the same reason as G1 |
| X23 | P3 and an exact `round` | P3 names the exception. Such a value does not depend on the secret |
| X24 | gateway.proto and `--job-timeout` | A failed call may be repeated, but a job that failed with that code needs a new job. The file now distinguishes them. The exit status 75 is right for both |
| X28 | A corrupt input and a bypassing one in merged jobs | Ended with W2 |
| X29 | G3 and provisional jobs | As W10 |
| X30 | Whether a small job waits | Ended with W9 |
| X31 | When a row without an identifier is refused | The changelog was right: where most rows have one. The manual now says so |
| X32 | "Workers enforce" the fault rate; 2^-40 per task and per job | Workers enforce it by the faults that they find, which are all but one in 2^23. The two bounds are separate: one for a task's hardware, one for a job's noise |
| X33 | G7 and "needs only a start" | The systemd unit gives that start. A spare shortens the time with one copy fewer, and G7 does not need it |
| X34 | Two stores or all in sync; 7, 8 or 9 GiB for a gateway | A write needs all that are in sync, and at least two; the job's steps now refer to that. Compilations take up to 7 GiB and calls 2 GiB, so 8 GiB was too little. The manual says 10 |
| X35 | Depth and bootstraps; the default of `link` and a large `softmax` | The README says that the bound limits depth even with bootstraps. The field names its exception |
| X36 | "Upgrades without an outage" in the release that needed a stop; no promise S5 | The changelog says that later upgrades need none. No release had an S5. S6 keeps its number, because tests and the journal cite it |

The manual also sent the operator to the journal for one remedy, that of `the stores have lost`. It now has the remedy itself.

## Cost

The additions took about 170 words. A comparison with the first end-to-end version left the performance page, and stays in [its entry](first-end-to-end.md).
