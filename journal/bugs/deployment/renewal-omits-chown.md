# The documented renewal of a node's certificate omitted `chown` (part of F82)

**Found by** a tester of the dependencies.

**Cause.** The `identity.pem` that root renames into `/etc/keylease/NAME` has mode 0600, so the node's user cannot read it. Only the installation's steps named `chown`.

**Fix.** The renewal's step names it too. Only the manual changed, so there is no test.
