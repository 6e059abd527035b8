# One dishonest holder of three could start two successors (K41, F68)

**Found by** a reading of the journal, which had it as a limit. With 2 of 3, two handovers started a roster. A dishonest holder handed over to two lists, the operator showed each honest holder one, and the two rosters released studies of five and of four members.
A tester of the studies also split the handovers without any dishonesty, by correcting the list after the first (F68).

**No count is both safe and tolerant of a loss.** A roster that has the handovers of D and H1 cannot tell whether H2 is lost, or has handed over to another with D. So it needs all three.

| Option | Result |
|---|---|
| The successor must keep the old holders that handed over | {D, H1, x} and {D, H2, y} share no honest holder |
| Members pin each succession, so that two forks have disjoint contributors | Unsound: after A ∪ B ∪ {v}, one fork releases A and the other B |
| The same, and a fork may split no inherited group | Sound only while every member keeps its pins and runs this release, and forbids subsets for ever. Not built |
| Refuse, and advise another consortium | Safe, but that consortium has no history at all |
| **Wait for all three, unless every new holder passes `--allow-overlap`** | Safe by default. With the option the history is kept, and only the fork is possible |

A generation that 0.5.0 started with two handovers keeps working. The aggregator now refuses another list after any handover, because it cannot know that the other holders still exist.
A first version let it name a roster with two handovers and no confirmation as a predecessor; each correction then waited for handovers that no message explained.

**Tests.** `DisclosureTest.OneDishonestHolderOfThreeCannotStartTwoSuccessors`, `ReplacingALostHolderOfThreeTakesTheConsentOfEveryNewHolder` and `NoOtherHolderListStartsAfterAHandover` failed without the fix.
`study_handover.pml` now holds for 2 of 3, and refutes one successor with the option. Three tests of `HandoverTest` pass the option, so that they still run on two handovers, and one of `ProtocolTest` delays a handover past the aggregator's check.

**Cost.** Replacing a lost holder of three takes the option. One upgraded honest holder in the new list suffices for the refusal.

**The tester's case of F68** expected a new list to start without any option although a holder is lost, which is the fork above. `test_a_holder_list_is_corrected_after_a_handover_beside_a_lost_holder` runs the same steps and requires the safe outcome:
the correction is refused, nothing starts without `--allow-overlap`, the first list starts with it, and the corrected list then replaces that one and releases a study.
