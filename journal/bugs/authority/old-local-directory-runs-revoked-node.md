# L2: an old local directory started nodes with revoked certificates

**Found by** a tester, with random sequences of operator commands across the upgrade from b65e0cf8. All three sequences stopped here.

**How it showed.** After `revoke-node`, `authority/`, `ledger` and `nodes/` came back from an earlier copy, beside the coordinators' current
`generation-logs/`. `cluster up` and `cluster restore` succeeded, and every node accepted the revoked certificate. A home with the later list refused
the gateway. The next `tenant create` merged the list for the operator alone, whose commands then refused the revoked coordinator, or waited for the revoked store.

**Cause.** Both commands merged the coordinators' ledgers, but wrote no list to `nodes/`. On several hosts `cluster init` does, and it skips a local cluster.

| Option | Verdict |
|---|---|
| Write the lists after the start, as `init` does | The revoked certificate works meanwhile, and the metadata nodes need a restart |
| Read the coordinators' copies from `generation-logs/` before the start | Chosen. It needs no running node |

`up` and a local `restore` now call `UpdateLocalNodeFiles`, which also replaces each revoked certificate. They need the authority's passphrase only if something is missing.

**Test.** `NodeRevocationTest.AnOldLocalDirectoryStartsNoNodeWithARevokedCertificate`.
