# `contribute` confirmed records that no total has (F19, F20)

**Found by** a tester of the studies.

| Case | Cause |
|---|---|
| A finished fit confirmed any file, also from a member without which it was closed | The call returned as soon as a result existed, before its checks |
| A contribution that arrived after `close` was confirmed | The closure was read only before the upload |
| By reading: `close` listed the contributions, one more was confirmed, and the closure was stored without it | Nothing ordered the two writes |
| By reading: a home whose first upload had lost against another home's could contribute its other records to later rounds | Only the saved records were compared, not the stored message |

**Fix.** One function, `VerifyContribution`, compares the records, the stored contribution and the closure. It runs before an upload, after the first round's, and for a finished fit.

That second reading does not end the third case. So the gateway stores a marker before an aggregator's closure, then lists the contributions, and refuses a closure that lacks one; `close` repeats by itself. After a contribution it lists the markers,
and answers `UNAVAILABLE` while one has neither a closure nor a cancellation. Each side writes before it reads, so one sees the other.

| Rejected | Reason |
|---|---|
| Holders add contributions that the closure lacks | They cannot tell a confirmed one from a refused one, and would approve different sets |
| The marker as a message of the round | Clients of 0.5.0 refuse a round with an unknown message. Among the payloads they never see it, and it is deleted and backed up with them |

**Tests.** `StudyServiceTest.AContributionThatFollowsTheClosureIsNotConfirmed`, `AClosureIncludesAContributionThatWasConfirmedMeanwhile`, `StudyCommandTest.AFitContinuesAfterItsMembersWereKilled` and `test_logistic_fit` all failed without the fix.
The last had pinned the bug: it repeated a finished fit with two other rows.

**Cost.** Two more listings per first contribution, and one write and a listing per `close`. If a gateway fails between marker and closure and the aggregator does not repeat `close`, contributions are stored but not confirmed.
The third case remains while a gateway of 0.5.0 takes either write.
