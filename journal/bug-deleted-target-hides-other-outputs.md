# After `keys delete-target`, a job's other outputs could not be read

**Found by** an independent test of the clients (promises KEY-2 and CLI-5).

**How it showed.** A job had one output under the hospital's secret and one under the target. After the deletion, `job result` gave `MISSING_KEY`.

**Cause.** Decryption needed the secret of every output.

**Fix.** The deletion records the secret's identifier in `generations/`, and that target's outputs are NaN, or empty cells. The others keep their values and noise. A
job without another output, and a host that merely lacks the file, still get `MISSING_KEY`.

**Cost.** None. While a new target has the deleted one's name, such a job gives `VERIFICATION_FAILED` as before.

**Test.** `test_other_outputs_stay_readable_after_the_deletion_of_a_target` in `test_key_files.py` fails without the fix.

**Failed attempt.** The first fix used the withdrawal marker of the target's name. An independent test showed silently empty cells on a host that
lacked the file of a later target of that name, or had run `--immediate`. `test_a_target_that_this_host_did_not_delete_is_reported_missing` fails with it.

**Open.** `test_other_outputs_stay_readable_after_a_target_name_is_reused` expects the failure with a new target of the same name.

The deletion is also not recorded if a protected home's passphrase is absent, and a key backup omits the record. Both give `MISSING_KEY`;
`test_other_outputs_stay_readable_in_a_restored_home` expects the second.
