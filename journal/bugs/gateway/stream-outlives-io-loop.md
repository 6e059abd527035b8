# A stopping coordinator used a destroyed I/O loop

**Found by** `make sanitize`, in one `keyleased` process of the live clusters.

**How it showed.** `member call on address ... which does not point to an object of type reactive_descriptor_service`, in
`~SocketWatcher` under `~ThreadedRuntime`. No test failed.

**Cause.** A stream that is closed on the owner's loop joins a batch, which a later callback of that loop passes to the I/O loop.
If the runtime's stop was queued first, that callback never ran. The batch then destroyed the stream after its I/O loop, and the
stream's last write was not sent.

**Fix.** `~ThreadedRuntime` flushes each batch after the owner's loop has stopped, and before the I/O loop does. The opposite
direction owns no socket.

**Cost.** None.

**Test.** `OffloadedStreamTest.ClosesOnItsIoLoopInTheLastIterationOfItsOwner` fails without the fix, also without a sanitizer.

## Tests with a skewed clock hung under AddressSanitizer

The same run timed out in the tests that preload `libkeylease_clock_skew.so`. The sanitizer's allocator reads the clock under its
lock, and the library's first `dlsym` allocates. `scripts/sanitize.sh` now turns off the periodic release of memory, which is the
allocator's reason to read the clock. `keylease --version` with that library hangs without the option and returns with it.
