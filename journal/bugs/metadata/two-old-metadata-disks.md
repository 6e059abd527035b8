# K4: two old metadata disks, or the loss of all, lose the last seconds

**Partly fixed.** **Found by** a reading of the journal. It is beyond the assumption of one bad metadata disk.

**What is lost.** Accepted unfinished jobs, the last 4 s of outcomes and deletions, 2 s of audit events and 10 s of usage.

**Why the loss cannot be prevented here.** A confirmed write is on two of three disks, and reaches the stores only with the archival. If both of those disks lose it, no copy exists. Writing each acceptance and outcome to the stores
before it is confirmed would make them a second log, with a further quorum write per job.

**What is detected.** Two empty disks stop the restart until the override. Old disks are [detected](old-metadata-not-detected.md) by the stores' copy of the shard record, and the records are reconciled.

**What a refusal fixed.** Until the stores respond, a term answers from the old records. It already refused changes and unknown tenants, and did not deny an archived job. But it accepted a certificate that had been revoked since, and served a
deleted tenant, although its ledger had both facts. It now consults the ledger until it has compared. `RecoveryTest.ATermWithoutStoresRefusesWhatTheLedgerHasRevokedOrDeleted` failed before that. It costs one lookup per request in such a term.

Refusing everything in that term was rejected: it would stop every takeover while store group 0 is down, also with current metadata, and would bring back no lost record.

**What no detection can fix.** After the loss, every disk has the bytes of a history in which the job was never accepted. `RecoveryTest.KnownIssueOldMetadataLosesAnUnfinishedJob` shows it. The client gets `NOT_FOUND`, and no wrong result.
