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

Neither fix changes a call's cost. The first two tests of `test_known_library_issues.py` are the former expected failures. They now also cover a thread-local object, and a job beside reflection in the program's own messages.

## Open: a program that used OpenSSL before `dlopen`

It can crash if it exits during a handshake: 4 and 25 of 300 runs. Presumably OpenSSL frees its state under gRPC's threads, and only its first initialization can prevent that.

No fix was built. OpenSSL cannot withdraw its exit handler. gRPC 1.51 cannot wait for a cancelled handshake, except by its shutdown, which takes up to 10 s and is invalid while a client exists.
The third test expects the failure.
