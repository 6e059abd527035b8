# The C++ library crashes at exit, and aborts beside generated code (F72)

**Found by** a tester of the dependencies.

| How it shows | Cause | Proposed rule |
|---|---|---|
| A call from a static object's destructor or `atexit` gives SIGSEGV, on processors with AVX-512 and VAES | `exit` first destroys the `thread_local` manager of `GetIpsecManager` | No static or thread-local object with a destructor on a call's path |
| A program that also links its own code for gateway.proto aborts before `main` | Both register the same descriptors in the shared `libprotobuf` | Link protobuf statically, or export the generated code |
| A program that used OpenSSL before `dlopen` can crash if it exits during a handshake: 4 and 25 of 300 runs | Presumably OpenSSL frees its state under gRPC's threads. `DisableOpenSslCleanup` works only as its first initialization | No thread is in OpenSSL after the last client's destruction |

**Open.** No fix was tried.

**Tests.** The three of `test_known_library_issues.py` expect the failures.
