# Two errors of a decommissioning misled the operator

**Found by** [the combined fault runs](../../decisions/fault-check.md).

| Situation | The error said | It now says |
|---|---|---|
| One store is dead and another has restarted | That the restarted one "is catching up", although its status was `serving` and waiting could not help | That it lists no inputs until it has reached the dead slot |
| The successor fills up during the copy | A store's usual advice to add a group, and to repeat the command. The successor cannot change | To enlarge the successor's disks or delete results first |

The first came from the client, which had one text for every response that does not count. The store now gives its reason, except to a peer, which copies such a page anyway.

**Tests.** `InSyncTest.InputHasTwoCopiesAndIsNotReportedMissingWhileOneIsUnreachable` and `SuccessionTest.ACopyToAFullSuccessorNamesTheRemedyAndCanBeRepeated` failed without the fixes.
