# Further ways around the overlap rule (K42)

**Found by** a reading of the journal, which had them as limits.

**Fixed: a holder that confirmed from a second home, and approved from the first.** The handed-over entries were logged at the confirmation, in whichever home made it. The log now records that confirmation with them,
and a log without the record neither approves nor hands over until it has fetched the handovers. That also completes the logs of 0.5.0, and one that was rolled back to before its confirmation.
Refusing the second home's confirmation instead would block a generation whose holder has lost its log after its deal, and would repair no stored log.
`DisclosureTest.AHolderThatConfirmedFromASecondHomeApprovesOnlyWithTheHistory` opened the overlapping total without the fix. It costs a log of 0.5.0 one listing per generation.

**No fix is possible for the others.** In each, every party that decides has the same bytes as in a harmless case.

| Case | The harmless case | Test, expected to fail |
|---|---|---|
| The cluster and the holders' logs are rolled back | The first study never ran. A counter in `secrets/` would catch the restore of one directory, but not of a home, and the operator can hide any message | `KnownIssueARollbackOfTheClusterAndItsHoldersForgetsAStudy` |
| Two consortia with other holders | The second's holders see a first study. A member knows of both, but it contributes before the set is known, and does not learn the sets that it is not in | `KnownIssueAnotherConsortiumReleasesAnOverlappingTotal` |
| A repeated study in which one hospital's data changed | All hospitals' data changed, as every month. The masks hide which did, and exact totals allow no noise | `KnownIssueARepeatedStudyRevealsOneMembersChange` |
| A generation with as many dishonest holders as the threshold | They read its contributions anyway, and S1 excludes them | None |
