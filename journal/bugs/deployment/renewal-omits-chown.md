# The documented renewal of a node's certificate omits `chown` (part of F82)

**Found by** a tester of the package, whose nodes ran as an unprivileged user.

**How it shows.** The node keeps its old certificate until that expires, and cannot restart.

**Cause.** The `identity.pem` that root renames into `/etc/keylease/NAME` has mode 0600. Only the installation's steps name `chown`.

**Open.** The row on renewal in docs/operations.md needs the step.

**Test.** `test_documented_renewal_gives_the_certificate_to_the_user_of_the_node` reads the procedure, because the tests have only one user.
