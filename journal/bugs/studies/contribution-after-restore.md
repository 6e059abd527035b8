# After a restore, `contribute` confirmed records that no total could have

**Found by** a tester of the operator's procedures. 0.5.0 has it too.

**How it showed.** A restore lost a study's contributions after their approval. A member without `HOME/studies/`, as after `keys restore`, contributed the same records again before any holder had run `sync`. The command succeeded,
the study never finished, and `status` named four holders that had no step.

**Cause.** The masks were random, so the new message was not the one that the holders had approved, and they approve only one set.

**Fix.** The ephemeral key of each mask is an HMAC, under the member's secret, of the study, round, member, subkey, values and records. The same records give the approved message again, and any other input gives independent masks.
If the stored contribution still differs from the approved one, `status` names that member and says that the study cannot finish.

**That fix was incomplete,** as a tester of the clients found. If the holders ran `sync` first, as the manual orders, they repeated the closure. `contribute` checked that before it masked, and refused with `ALREADY_EXISTS`, so the study never finished.
A member without a saved contribution now masks first, and accepts a closure that names this message. Other records are still refused, and are not saved.

**Tests.** `ReplayTest.AMemberWithoutItsSavedContributionRepeatsTheApprovedOne` and `TheStatusNamesAMemberThatHasReplacedItsApprovedContribution`. `OtherValuesRoundsOrRecordsShareNoMask` guards the masks.
`TheApprovedContributionIsRepeatedAfterTheHoldersHaveRepeatedTheClosure` failed before the second fix.

**Cost.** One more hash of the values. Whoever later gets both a member's secret and the operator's disks can confirm a guess of its complete records, or of the values of `contribute_values`.
The home's saved contribution allowed that before, but a member's `keys backup` omits `studies/`. So it is new that such a backup and the stored header confirm a guess; docs/studies.md states that limit.

**Remains.** Other records, or a first contribution by 0.5.0, are confirmed in that state too. Neither the home nor the service then holds anything that tells of the earlier one.
The comparison covers only the first round: a member without `studies/` is still refused in a fit's later rounds.
