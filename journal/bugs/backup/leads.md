# Leads on backups and restores

| Lead | Outcome |
|---|---|
| A page may have the tombstone of a record or an audit block without its successor | Not reproduced: 74 backups of 2e55e21 were complete, while three tenants changed and one or two stores kept pausing. The code allows it, because a store reads a page's objects before its tombstones, so the scan now continues at such a successor (`BackupPageTest`). A backup without a tenant's record is refused |
| A corrupt index skips the replacement check | [Reproduced and fixed](damaged-backup-index.md) |
| A restore ignores leftover tombstones, or says "Restored" without restoring | [Reproduced and fixed](restore-onto-used-disks.md) |
| The loss of the catalog alone does not block a replacement | Refuted: its record is active, although it is reported among the inactive tenants (`BackupReplacementTest.ALostObjectOfTheCatalogKeepsTheBackup`), and the index now lists the catalog and deleted tenants |
| Job deletions of a tenant that is created during a backup exhaust its attempts | Not tried. Only the deletions of definitions repeat a pass now |
| A gateway that the operator cannot reach counts as stopped | It serves no tenant [until the restore has finished](gateway-during-restore.md) |
| A prepared generation's keys are not checked | [Reproduced and fixed](backup-without-prepared-keys.md) |
| A killed restore leaves its identity | [Reproduced and fixed](../client/restore-identity-file.md) |
| Two slow stores fail every backup | [Reproduced under load, and fixed](backup-beside-slow-stores.md) |
| A store outage of 21 minutes fails accepted jobs | Refuted: an attempt takes 11.3 s, not 1.28 s. The limit was about 3.1 hours, and [is removed](../store/long-store-outage.md) |
