# Gaps in the handover for a large worker

The rules for a handover below were replaced by the [leader choice](../../decisions/leader-choice.md).

All concern promise G7, and a leader that is cut off from a large worker. Each test fails without its fix.

| Found by | How it showed, and the cause | Fix | Test |
|---|---|---|---|
| A review of [the handover](leader-counts-unusable-peers.md) | After a failed attempt, large jobs were refused for up to 10 minutes, because the standby could not see that its own cut was repaired | A connection or echo request from a peer that was absent from the attempt permits another, once per peer in 10 minutes. A leader that lacks a large worker asks one more worker for a link report every 4 s, in turn | `RepairedStandbyTest` |
| That test | A new leader refused a job just before the large worker attached, published the lack for 10 s, and lost the lead again | An attachment clears the refusal | `ARefusalBeforeALargeWorkerAttachesCausesNoHandover` |
| An independent test of the servers | The first job after 135 s got the permanent `EXCEEDS_BUDGET`, because only that refusal started the handover | The first 5 s of refusals are `UNAVAILABLE` if a larger worker has detached in this term | `ALeaderWithOnlySmallWorkersGivesWayForALargeJob`, which had expected the refusal |
| The same | The leader's other large worker lacked a store group, and half of the jobs were still running after 90 s. It was active, so no lack was published | The lack is also published while no usable worker matches the budgets of an impaired one | `ALeaderWhoseOnlyLargeWorkerLacksStoresGivesWay` |

**Cost.** After a large worker has left, `EXCEEDS_BUDGET` takes 5 s for the rest of the term. An impaired large worker can cause a
handover although no job needs it.

## Later gaps

| Found by | How it showed, and the cause | Fix | Test |
|---|---|---|---|
| An independent test of the servers | A leader that was cut off from the large worker before its term gave `EXCEEDS_BUDGET` at once, because it knew of no such worker | A standby reports each second that a worker keeps connecting to it. The first 5 s of refusals are then `UNAVAILABLE` too | `ALeaderThatNeverReachedTheLargeWorkerGivesWayBeforeItRefusesAJob` |
| A test, after that fix | The repeated request reached the next leader before any worker, and a job that fitted none was accepted | Admissions wait for a term's first worker, for up to 2 s from its start | `AJobThatFitsNoWorkerDoesNotAlternateTheLead` |
| The same independent test | One oversized job just before a cut made a successful term count as a failed attempt, so the next cut caused no handover | A worker that the term has lost gets no hold-down | `AnOversizedJobBeforeEachCutFromTheLargeWorkerPreventsNoHandover` |
| A search in the simulator | A cut began just after a takeover, when the peers had already made contact. Its repair then went unnoticed for 10 minutes | The contacts of a role of which the term had no peer are forgotten | `TheRepairOfACutThatBeganDuringAnAttemptPermitsTheNextAttempt` |

**Open.** One of the search's 1,200 periods still fails. A peer's contact permits only one further attempt in 10 minutes, so the repair of
a second cut of the same link goes unnoticed, and the standby then does not take over for a large worker. No shorter limit has been tried: this
one stops a peer that is too slow to attach from alternating the lead.
`SlowLinkTest.KnownIssueAStandbyTakesOverForALargeWorkerAfterTwoRepairedCuts` expects the failure.
