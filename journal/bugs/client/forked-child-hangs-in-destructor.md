# A forked child of a C++ program hung in the destructor of its `Client`

**Found by** an independent test of the clients.

**How it showed.** A child that returned from `main` never ended, even if it had not used the client. A `Scorer` holds a
client, and `Close` does the same work as the destructor.

**Cause.** Closing waits for threads that exist only in the parent. Only the Python bindings skipped it.

**Fix.** In a forked child, the installed interface leaks the connection, and `Close` does nothing. Each call is refused
before it takes a mutex, which the child may have inherited locked. A scorer has no thread, and a call in progress in the
parent keeps it alive in the child, so its destructor waits for nothing.

**Cost.** The child keeps the client's memory and descriptors until it exits or executes a program.

**Test.** `AForkedChildIsRefusedAndDestroysItsClientAndScorer` in `tests/package/interface_test.cc`.
