# F24: `keys delete-target` created a secret that no backup procedure named

**Found by** a tester of the clients.

**How it showed.** A hospital that backed up after every command of the manual's list lost every result since a target's deletion, which creates a generation.

**Cause.** The list was maintained by hand, and had been [incomplete before](backup-procedure-omits-signing-key.md).

**Fix.** `SecretDirectory::CreateSecret`, through which every new secret passes, records a notice. The command line prints the notices after any command, also a failed one, and Python logs them after any call. The manual
no longer needs a complete list. A Python warning was rejected, because it would raise under `-W error` after the secret exists. The C++ library prints nothing; its header names the two calls that can create a secret.

**Test.** `test_every_command_that_creates_a_secret_advises_a_backup` compares the notices of nine commands with the files that appeared. It and `test_python_logs_a_new_secret` fail with 0.5.0.

**Cost.** A Python program that configures no logging prints one line on standard error per new secret.
