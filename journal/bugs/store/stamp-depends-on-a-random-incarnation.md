# Two upgrades of the same disks could give different stamps

**Symptom.** `test_no_backup_mixes_a_group_from_after_the_upgrade_with_metadata_from_before` failed in a full test run, and then in 6 of 32 repetitions. After an upgrade was undone and repeated,
the stores of a group that had been added in between set their data aside. Nothing was deleted.

**Cause.** The stamp is derived from the least of a group's legacy identifiers, so that it depends only on what the earlier release wrote. But opening the index logs the new process's random incarnation first,
and the identifiers included it. Whenever one of those was the least, the two upgrades disagreed.

**Fix.** A disk's legacy identifiers omit the current incarnation, unless it has no other. A crash between the first opening and the write of the identity could still leave one in the log.

**Second fix.** A reviewer reproduced that remainder, which a full disk also reaches, and found no deterministic test of the first fix. A store now logs its incarnation only after it has stored its identity,
and the omission is gone. `DiskIdentityTest.TheLegacyIdentifiersDependOnNoStartOfThisRelease` interrupts the first start at each write, and failed without this.
