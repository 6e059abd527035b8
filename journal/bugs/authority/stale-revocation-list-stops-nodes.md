# K19: a former authority's `revoked.pem` stopped every node

**Found by** [an independent check of the promises](../../decisions/independent-promise-check.md). Only the procedure was changed then.

**Symptom.** After a lost cluster directory was rebuilt and the new files copied over the old ones, no node served, and no log named a cause.

**Cause.** A list with a node's revocation accepts only certificates that it lists, or that were issued after that revocation. The new authority's are neither, and nodes did not check who had signed the list.

**Fix.** A node ignores a list that no trusted authority has signed **and** that refuses its own certificate, and logs `revocation_list_ignored` with the path. The signature alone does not suffice: in a rotation of the authority,
a list of the previous one may still be the current list. Hospitals and the operator ignore no list.

**Test.** `FormerAuthorityTest.NodesIgnoreItsRevocationListAndSaySo` failed on 0.5.0, where ten nodes did not serve.

**Cost.** A node with a list parses its own certificate each time that it reads the list.
