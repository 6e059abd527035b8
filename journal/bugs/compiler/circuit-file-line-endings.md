# A circuit file with CRLF or a byte order mark was another version in Python

**Found by** an independent test of the clients.

**How it showed.** After `circuit register`, a host with a `submit` certificate could run the file with `keylease run`, but
`client.run(Circuit.load(path))` got `PERMISSION_DENIED`.

**Cause.** A version is the SHA-256 of the file. `Circuit.load` read in text mode, which rewrites line endings and drops the
mark. `allow_public_key` could not parse a registered text that had the mark.

**Fix.** `load` and `save` keep the bytes. That alone would have refused the same file where an earlier `Circuit.load` had
registered it. So if the cluster lacks a file's exact version, `Client::GetPlan` looks for the version without the mark and
with LF before it registers one. JSON has no raw line ending inside a string, so both are the same circuit.

**Rejected.** Normalizing before the digest would change the versions that the command line has registered.

**Cost.** One more call for such a file while its exact version is absent. `json_text` keeps the mark. If a cluster has both
versions, Python now runs the exact one, and an idempotency key that it used with the other gets `ALREADY_EXISTS`.

**Tests.** `python/tests/test_circuit_files.py`.
