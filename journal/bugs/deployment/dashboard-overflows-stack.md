# The dashboard overflowed a thread's stack

**Found by** a full CI run, in which two tests found the dashboard's port closed.

**How it showed.** The kernel logged a segmentation fault of `civetweb-worker` in the dynamic loader, at the stack pointer.

**Cause.** Debian's CivetWeb gives its threads 100 KiB of stack. A blocking gRPC call polls on its caller's thread, so a TLS handshake
can run there. Its check of revocations calls `ReadFile`, which had a buffer of 64 KiB on the stack. The first call of a library function at that depth
resolves the symbol, which saves the vector registers on the stack too. So only a first call on such a thread crashed.

**Wrong guess:** the latest change of the dashboard's page, which had no part in it.

**Fix.** Each request runs on a thread with the default stack size. The buffer of `ReadFile` has 16 KiB, since a node's `/health` and `/metrics` call it
on CivetWeb's threads too.

**Test.** `test_concurrent_requests_do_not_overflow_the_stack` sets `LD_BIND_NOT`, so that every call resolves its symbol. Without the fix it failed in 2 of 3 runs, because gRPC chooses the thread of a handshake.
