# `keys restore` accepted the backup of another tenant

**Found by** following a lead of an independent test.

**How it showed.** The restore succeeded. It copies the other tenant's secrets, its `home.seed` and the number of its newest generation, below
which the host then refuses to run jobs.

**Cause.** A key backup did not name its tenant.

**Fix.** `keys backup` writes the name to the file `tenant-name`. Backup, restore and verification compare it, or the `client.json` of a home
that serves as a backup, with the home's, and fail with `KEY_MISMATCH` before they write anything. Without either name they go on,
so no secret becomes unrecoverable.

**Rejected.** Asking the service: a restore must work while it is down, and an old backup lacks the current secret.

**Cost.** Tenants cannot share a backup directory. An earlier release's backup has no name until the next `keys backup`, and tenants of one name
count as one, because a tenant may keep its secrets for another cluster.

**Test.** `test_backup_of_another_tenant_is_refused` in `test_key_files.py` fails without the fix.
