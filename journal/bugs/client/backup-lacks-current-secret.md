# `keys backup` and `keys verify` passed on a host that lacked the current secret

**Found by** an independent test of the client, which saw it once. It repeats after every rotation on another host.

**How it showed.** Both commands succeeded, although the backup could not decrypt any new result.

**Cause.** They compared only the files of the two directories.

**Fix.** Both fail with `MISSING_KEY` unless the backup has the current generation's secret or fingerprint; `backup`
first copies what it can. The command line asks the service which generation that is. If the service does not answer,
and in Python's `Home`, which never calls it, it is the newest that the host has seen. A home that has only targets is
exempt.

**Cost.** One call per command, and up to 10 s if the service does not answer.

**Test.** `ABackupWithoutTheCurrentSecretDoesNotPass` in `tests/cli/secret_backup_test.cc` fails with the client of
2e55e21.

## A discarded secret passed for the current one

An independent test of the secrets' fixes restored a prepared generation 2 on a second host, and replaced it by another
generation 2 with `--immediate`. Without the service, that host compared only the number. The marker
`generations/acknowledged-N`, which was empty, now holds the secret's identifier. Earlier releases ignore the content, and
an empty marker is filled when the host next sees the generation.
`ADiscardedSecretDoesNotPassForTheCurrentOneOfItsNumber` in the same file fails without this.
