# Holders had to approve again beyond S3's exception

**Found by** a review of the promises. S3 excepts only holders who approve different studies at the same moment. A fix of the studies had reworded it to except any concurrent approvals and any restore. The wording of 0.5.0 is back.

**How it showed.** Five of seven holders had approved a round, and it had no quorum, because their approvals named two positions in the history.

- An entry arrives late, from an interrupted holder or a handover, between the listings of two holders that approve the same study.
- A restore loses one holder's approval of another study. That holder cannot approve the others' position, and places a new one. Every later holder then approved only the new one.

By reading, 0.5.0 has both cases too, since it approved only a position that was ordered with every known entry.

**Fix.** A holder approves every position that another has approved, if it is ordered with its own log, and lists the approvals again after each of its own. Of two that approve different positions at once, at least one sees
the other and approves both. The safety rule, one order of a holder's approvals, is unchanged.

**Tests.** `ProtocolTest.HoldersThatApproveOneStudyAtTheSameMomentNeedNoSecondSync` and `RestoredApprovalTest.AHolderWithALostApprovalDoesNotVoidThoseOfTheOthers` failed before the fix.

**Cost.** One more listing of the round per approval, and a second approval beside a fork.

## What conflicts with the overlap rule

If the quorum needs a holder whose approval of another study a restore had hidden from the first approvers, those must still approve again. `KnownIssueAnApprovalThatIgnoresALostOneMustBeRepeated` shows it.
No protocol can avoid that if an approval is one step that absent holders do not delay. Take 3 of 7, and these three runs with honest parties, two studies and one restore each:

| Before the restore | After it, in this order | Then `sync` by |
|---|---|---|
| 4 approves B | 1, 2, 4, 6 and 7 approve C | 4, 6, 7 |
| 1 and 2 approve C | 3, 1, 2, 6 and 7 approve A | 2, 6, 7 |
| 3 approves A | 4, 5, 3, 6 and 7 approve B | 5, 6, 7 |

Without repeated approvals, S3 requires the release of the later study in each. Now let the operator and holders 6 and 7 be dishonest. Holders 1 and 2 approve C and then A, 3 approves A and then B, 4 approves B and then C, and 5 approves B.
The operator shows each what it saw in a run above. Holder 4 then releases C, 2 releases A, and 5 releases B, and the dishonest holders have the other subkeys. No honest holder has seen all three studies.
With the contributors X ∪ {v}, Y and X ∪ Y, every pair passes the overlap rule, and the three totals give v's contribution. So the repetition stays, because it protects data, and README.md lists it as a known issue.

Counting approvals at different positions together is that protocol. Letting a holder wait for all others after a restore replaces the second approval by a second `sync`, and lets one absent holder block every study.
