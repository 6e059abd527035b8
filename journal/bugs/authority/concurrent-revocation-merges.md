# Concurrent tenant commands dropped a revocation that one of them had collected

**Found by** reading, and reproduced with two `tenant create` commands.

**How it showed.** With an old copy of the cluster directory, one command waited for its passphrase while another merged a longer
list. The first then replaced that list, and its new home lacked a revocation.

**Cause.** Both [merge the nodes' lists](old-directory-unrevokes-node.md) under the directory's shared lock.

**Fix.** `authority/revoked.lock` covers the reading and replacing of a list. The passphrase is read before it is taken.

**Rejected.** The directory's exclusive lock, which would serialize the commands' calls to the cluster too.

**Cost.** One file lock per written list.

**Test.** `AuthorityCommandsTest.ConcurrentTenantCommandsKeepEachOthersRevocations`, which fails without the fix.
