# The C++ library crashes at exit, and aborts beside generated code (F72)

**Found by** a tester of the dependencies.

## A call from a destructor or `atexit`

It gave SIGSEGV on processors with AVX-512 and VAES, because `exit` first destroys the `thread_local` manager of `GetIpsecManager`. Other static and thread-local objects have destructors too.

**Fix.** The linker sends the library's registrations of such destructors to `static_destructors.cc`. Static objects are never destroyed, and thread-local ones only after the program's own, and not by `exit`.
That covers objects that are added later, without a rule for their authors. Clang 19's `-fno-c++-static-destructors` would leak a manager for each thread that ends.

## A program's own code for gateway.proto

It aborted before `main`, because both registered the same descriptors in the shared `libprotobuf`.

**Fix.** The library links a copy of the generated objects in which `keylease.v1` and `keylease/v1` are replaced by names of the same length. The wire format and gRPC's paths stay.

| Option | Objection |
|---|---|
| Link protobuf statically | Debian's archive is not position-independent: it has 34 `R_X86_64_TPOFF32` relocations |
| Export the generated code | A program with another release's gateway.proto would replace the library's classes with ones of another layout |
| Generate and compile the messages a second time | The C++ namespace would change with the package, so all of the client would be compiled twice |

Neither fix changes a call's cost. The first two tests of `test_shared_library.py` are the former expected failures. They now also cover a thread-local object, and a job beside reflection in the program's own messages.

## A program that used OpenSSL before `dlopen`

It could crash if it exited during a handshake: 4 and 25 of 300 runs. OpenSSL's exit handler frees its state under gRPC's threads, and only the first initialization can omit that handler.

| Option | Objection |
|---|---|
| Withdraw the handler | Neither OpenSSL nor glibc has a call for it |
| Shut gRPC down before it | Takes up to 10 s, waits for a hung name lookup, and does nothing while a client exists |
| Wait until the channels' arguments are released | gRPC frees TLS objects after that |
| **Leave `OPENSSL_cleanup` before it frees anything** | Chosen |

`OPENSSL_cleanup` first calls the handlers of `OPENSSL_atexit`. The library's calls `exit` again, with the status that `on_exit` has reported. The C standard leaves that undefined, but glibc defines it: the remaining handlers run, and the streams are flushed.
The handler returns normally unless libc called `OPENSSL_cleanup`, so a program's own call skips none of its code.

**Test.** The third of `test_shared_library.py` checks the exit status, the handlers and both kinds of call. It failed before the fix.

**Cost.** Such a program's earlier handlers of `OPENSSL_atexit` do not run, as in a program that links the library.
The nested call also overrides the exit status of a handler that calls `exit` itself between the library's handler and OpenSSL's: a tester's `exit(9)` ended with the program's earlier status, 7.

### The nested `exit` skipped other libraries' destructors

A tester of the clients found this regression. If a dependency initializes OpenSSL in its constructor, OpenSSL's handler is older than the dynamic loader's. It then runs with libcrypto's destructors, inside `_dl_fini`,
which a nested `exit` does not resume. A later library's log was not flushed.

**Fix.** The handler calls `exit` only if both callers above `OPENSSL_cleanup` are in libc; here the second is libcrypto's destructor. `test_exit_runs_the_destructors_of_other_libraries` failed before the fix.
A first attempt looked for a frame in the dynamic loader, and changed nothing: `backtrace` ends at that destructor.

**Open.** In such a program OpenSSL's cleanup runs again, as in 0.5.0, so an exit during a handshake can crash. Leaving the cleanup there is what skipped the destructors.
`test_exit_skips_the_cleanup_if_a_dependency_initialized_openssl` expects that the cleanup runs; it does not provoke the crash.
