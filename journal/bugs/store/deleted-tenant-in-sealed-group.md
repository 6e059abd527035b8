# A tenant's deletion did not reach a sealed store group

**Found by** a tester of the operator's tools. It breaks the rule of [F38](failed-deletion-reported-as-done.md).

**How it showed.** A decommissioning was killed. `tenant delete` succeeded, and the three sealed stores kept all of that tenant's results until the decommissioning was finished.

**Cause.** A sealed store refused every write, and a deletion went only to the successor.

**Fix.** A sealed store takes the deletion of a whole tenant's objects or inputs. The client deletes in the successor first, and succeeds only once every sealed source has done so too. A client that learns of the seal
from that very deletion repeats it on the new route.

**Test.** `SuccessionTest.ATenantsDeletionReachesTheSealedGroup` failed without the fix.

**Cost.** During a decommissioning, `tenant delete` needs a quorum of the sealed group. Sealed stores of 0.5.0 refuse it, so it then waits for their upgrade or for the end of the decommissioning.
