# Replacing the signing key detached ward results from their patients (LOSS-8)

**Found by** an independent test of the client.

**How it showed.** After the documented replacement of `signing.key`, `job result --labels` said that an earlier ward
job's own identifiers differed. `keys backup` failed on `signing.key`, and advised moving its last copy away.

**Cause.** Wards bind their labels under a key derived from the signing key, and only the present one was tried.

**Fix.** Each label key is a secret of its own, `secrets/label-KEY.key`, which outlives the signing key and is backed
up. `CheckLabels` tries all of them. For homes and backups of earlier releases the file is derived from `ward.json` or
`signing.key` before either is replaced. Creating a signing key marks the earlier ones as retired, so backup and restore
know which of two is the newer, and replace the other.

**Cost.** Two small files per signing key. A home that replaced its signing key with an earlier release has the old
label key only in an old backup: `keys backup` to it saves that key there before it reports the conflict, and after the
old `signing.key` is moved away, `keys restore` brings it back.

**Test.** `WardResultsKeepTheirLabelsWhenTheSigningKeyIsReplaced` in `tests/cli/key_restriction_test.cc` fails with the
client of 2e55e21.

## A regression on read-only homes

An independent test of the secrets' fixes saw `keys create-ward` fail with `IO_ERROR` on a read-only home of 2e55e21,
because the label key's file had to be written. While `ward.json` is unchanged it holds that key, so the write may now
fail. `AWardIsCreatedFromAnUnwritableHomeWithoutALabelKeyFile` in `tests/cli/secret_backup_test.cc` fails without this.
