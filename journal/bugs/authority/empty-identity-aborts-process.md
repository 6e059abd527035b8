# F69: an `identity.pem` that was briefly empty aborted the process

**Found by** a tester of the dependencies.

**Symptom.** A plain copy over the file empties it for a moment. Metadata nodes, coordinators, gateways and hospitals' programs that read it then ended with SIGABRT.

**Cause.** The files were validated once, and their paths then given to gRPC's watcher, which reads them every few seconds and asserts that the key is not empty.

**Fix.** The watcher reads copies in memory, through `/proc/self/fd`. One thread per process replaces a copy atomically, and only with bytes that OpenSSL has loaded. gRPC 1.51 installs no interface for a provider of our own,
and static credentials would keep an expired certificate in servers and long-lived channels.

**Test.** `RpcTest.KeepsItsCredentialsWhileTheirFileIsEmptyAndThenUsesTheNewOnes` aborted on 0.5.0. The tester's script passes.

**Cost.** A thread, and two descriptors per pair of files. Without `/proc`, gRPC watches the files themselves, as before.
