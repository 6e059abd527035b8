# After `keys delete-target`, a job's other outputs could not be read

Superseded by [each output needs only its own secret](lost-target-hides-other-outputs.md), which closes both open cases.

**Found by** an independent test of the clients.

**How it showed.** A job had one output under the hospital's secret and one under the target. After the deletion, `job result` gave `MISSING_KEY`.

**Cause.** Decryption needed the secret of every output.

**Fix.** The deletion withdraws a second identifier, a **tombstone** that is derived from the secret's. Like every withdrawal, it reaches key
backups and the tenant's record in the cluster, without a new format. An output whose secret the host lacks and has a tombstone is NaN, or empty
cells. The others keep their values and noise. A job without another output, and a host that merely lacks the file, still get `MISSING_KEY`.

**Cost.** A deletion takes two of the record's 1,024 entries, and needs a protected home's passphrase, because the identifier is in the
encrypted file. A corrupt file, or a deletion by an earlier release, leaves no tombstone.

**Tests.** `test_other_outputs_stay_readable_*` and `test_the_deletion_of_a_protected_target_needs_the_passphrase` in `test_key_files.py` fail
without the fix.

| Failed attempt | Result |
|---|---|
| The withdrawal marker of the target's name | An independent test showed silently empty cells on a host that lacked the file of a later target of that name, or had run `--immediate`. `test_a_target_that_this_host_did_not_delete_is_reported_missing` fails with it |
| The secret's identifier in `generations/` | Other hosts and restored homes lacked it, and a new target of the same name gave `VERIFICATION_FAILED` |

**Open.** An independent test of the fix found two remaining cases. No fix was tried, and `test_known_client_issues.py` expects both to fail.

- Without a tombstone, the other outputs still give `MISSING_KEY`, and `delete-target` cannot be repeated. That follows a deletion by an earlier release, of
  a corrupt file, or of a lost file after a rotation.
- If every output is switched, the labels are bound under the last output's target. After its deletion, `--labels` and `get_result(index=...)` say that the
  right labels differ. Saved labels still work.
