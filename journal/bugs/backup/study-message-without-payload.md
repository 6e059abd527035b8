# A snapshot had a study's shares without their payloads

**Found by** a tester of the operator's tools.

**How it showed.** A consortium's payloads overflowed to a second store group, and its holders released their shares during a backup. The snapshot verified. After the restore, the study was `released`, and its result was `NOT_FOUND` for good,
because a holder skips a listed share.

| Cause | Fix |
|---|---|
| Messages precede payloads only by name, and the groups are scanned concurrently | Payloads are copied in the pass of the keys, which starts after that of the messages has ended in every group |
| The tenant's record was copied before its first overflow, so readers did not look in that group | A restore adds every group that has the tenant's study objects to its record |
| The completeness check knew no reference of a study | A backup is refused if the stores have lost a payload. A deleted or undecided one does not count |

Snapshots of 0.5.0 are repaired when they are restored: a share without its payload is omitted, so a holder sends it again, and so is such a contribution unless its round is closed. Refusing them would have blocked the restore of all other data.
A closed round keeps the contribution, since it may depend on it, and that member must repeat `contribute`.

**Not examined.** Messages also refer to other messages, and a snapshot between two pages of over 1,000 may have a share without its approvals.

**Cost.** None in formats or scans.

**Tests.** In `StudyRecoveryTest`: `ABackupCopiesPayloadsInAPassAfterTheMessages`, `HoldersRepeatTheSharesWhosePayloadsASnapshotLacks`, `ABackupIsRefusedIfTheStoresHaveLostAPayload` and
`ARestoreFindsPayloadsInAGroupThatTheTenantsRecordLacks`. All failed without the fix.
