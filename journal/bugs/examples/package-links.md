# The Debian package's documents linked to files that it lacked

**Found by** an independent test of the operator's tools.

**How it showed.** 13 link targets were missing from `/usr/share/doc/keylease`, among them the README with the known
issues, and `gateway.proto`, which a client in another language needs.

**Cause.** The package had only `docs`, `examples`, `schema` and two files of `deploy`, and nothing checked its links.

**Fix.** It has every target at its path in the source tree, and the changelog with the upgrade steps.

**Cost.** About 2 MB installed, mostly the journal.

**Test.** `tests/package/test_installation.sh` resolves every relative link of the installed documents.
