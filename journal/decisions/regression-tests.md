# Do the regression tests detect their faults?

## Problem

Release 0.3.0 had 84 known faults, and a review of its design found 13 more bugs by reading. Many of the tests were
written with their fixes and never seen to fail, so they could have passed for another reason. A model that wrote none of the fixes checked them.

## Method

| Option | Outcome |
|---|---|
| Build today's tests against 0.3.0 | Only for the CSV reader, the command line and Python. The other interfaces changed |
| One build per undone fix | Rejected: about 70 builds |
| Undo all fixes in one build | Rejected: a test could fail for another test's fault |
| Temporary builds in which an environment variable undoes one fix per run | Chosen. Each test also ran without the variable, and passed |

The tables state the evidence in these words:

| Evidence | Meaning |
|---|---|
| 0.3.0 | The test failed against that release's wheel, its CSV reader, or its `keylease` program on today's servers |
| 0.3.0, adapted | The test first failed there on a newer feature, such as pickling. A copy without that feature failed on the fault |
| Undone | The test failed with its fix switched off in today's code. That shows that it detects the fault, not that it failed on 0.3.0 |
| A link | That entry reports the failure, on earlier code or with the fix disabled. It was not repeated |

Python tests are named without `test_`.

## Wrong answers

| Fault | Test | Evidence |
|---|---|---|
| Polars and Arrow tables are matched by position | `tables_are_matched_by_label` | 0.3.0, adapted |
| A row name shifts the columns | `RefusesAnExtraCellThatMayBeARowName` | 0.3.0 |
| An empty record is dropped | `SkipsEmptyCellsBetweenRecordsOnlyWithIdentifiers` | 0.3.0 |
| 1.250 is read as 1.25 beside a decimal comma | `RefusesAPointThatMayGroupThousands` | 0.3.0 |
| A record is taken for a header, or the reverse | `NeverTakesARecordForAHeader`, `RefusesAHeaderThatContradictsMatchingByPosition` | 0.3.0 |
| A summary row is scored | `NeverScoresASummaryRow` | 0.3.0 |
| Folded constants exceed the bound | `FloatingPointErrorOfFoldingIsCharged` | Undone |
| A flipped bit in a weight is silent | `KnownAnswerDetectsASlightlyWrongWeight`; `AChangedPlanFailsOneTaskAndIsReadAgain` | Undone; [worker-corruption](worker-corruption.md) |
| Ciphertexts are swapped, or missing from a sum | `SwappedFullCiphertextsAreRejected`, `SwappedCiphertextsWithoutRoomForAKnownAnswerAreRejected`, `BatchSumWithAMissingOrRepeatedChunkIsRejected`, `NonlinearFunctionOfAnIncompleteBatchSumIsRejected` | Undone |
| `x @ series` ignores the labels | `constants_and_records_mean_what_they_mean_in_pandas` | 0.3.0 |
| A flipped bit in the saved identifiers | `FileWithAnyFlippedBitOrOfAnotherJobIsRefused`, `ResultTakesOnlyTheLabelsOfItsBatch` | Undone |
| Records above a header are dropped as titles | `NeverTakesARecordForATitle` | 0.3.0 |
| Two inputs combine different patients | `inputs_without_names_must_not_contradict_their_labels`; `merge_requires_the_same_labels_in_the_same_order` | 0.3.0; 0.3.0, adapted |
| A result loses its frame's index | `every_path_returns_the_submitted_index` | 0.3.0, adapted |
| One patient's series becomes several records | `series_for_one_column_is_a_record_or_a_column_by_its_labels` | 0.3.0 |
| Labelled records, constants and ranges are matched by position | `constants_and_records_mean_what_they_mean_in_pandas`, `ranges_are_matched_by_label` | 0.3.0 |
| An in-place update is lost | `in_place_operators_agree_with_numpy_or_are_refused` | 0.3.0 |
| A `poly1d` is reversed | `polynomial_objects_keep_their_meaning` | 0.3.0 |
| An unsigned shift overflows | `numpy_integers_do_not_overflow` | 0.3.0 |
| Masked values are used | `unmatched_or_unlisted_operand_is_refused`, `masked_and_null_values_are_missing` | 0.3.0. The second now uses the public interface |
| Durations and complex objects are cast | `records_of_an_unlisted_type_are_refused`, `listed_scalar_types_keep_their_value` | 0.3.0 |
| `t` and `T` are read from one column | `NeverReadsTwoNamesFromOneColumn` | Undone |
| Output columns share a name | `OutputColumnsHaveDistinctNames` | 0.3.0 |
| A subclass's `predict_proba` is ignored | `classifier_with_its_own_probability_is_refused` | 0.3.0 |
| The locale drops a number's fraction | `DoesNotDependOnTheLocale` | Undone |
| A merged batch returns an earlier result | `merge_with_a_new_input_is_a_new_job` | 0.3.0 |
| The input is rewritten during a run | `RewritingTheInputDuringAJobChangesNothing`; `RefusesAFileThatIsRewrittenWhileItIsRead` | 0.3.0; undone |
| Running an old circuit registers it again | `running_a_circuit_never_changes_what_its_name_means` | 0.3.0 |
| A pseudonym gains an apostrophe | `QuotesTextAndNeutralizesFormulas` | Undone |
| A converted model deviates outside the bound | `stated_bound_includes_the_conversion` | 0.3.0, adapted: its circuit declares no deviation |
| Misleading errors | `error_names_the_cause`, `pipeline_may_start_with_passthrough`, `records_of_an_unlisted_type_are_refused` | 0.3.0 |

## Lost data and failed jobs

| Fault | Test | Evidence |
|---|---|---|
| One store at two addresses is a quorum | `OneStoreAtTwoAddressesIsNoQuorum`, `MisdirectedAddressGivesNoQuorumWithOrWithoutNames`, `RefusesAnotherNodeOfTheRole`, `SendsNothingToAnotherNodeOfTheRole`, `ReadsNothingFromAnotherWorkerAtThePeersAddress` | Undone |
| A flipped bit in etcd deletes results | `ATakeoverAfterARestartReadsTheIntactCopy`, `EveryFlippedBitIsOutvotedByOneIntactCopy` | Undone |
| A restore of old metadata deletes results | `LaterResultsDeletionsKeysAndTenantsSurvive` | [metadata-restore](metadata-restore.md) |
| A store repairs into a removed file | `RemovedOpenSegmentsAreRestoredWithoutARead` | [store-damage](store-damage.md) |
| A regeneration fails accepted jobs | `ADrainOutlastsACoordinatorOutage`; the broken build whose drain ends after 120 s | [metadata-restore](metadata-restore.md); [fault-check](fault-check.md) |
| A revocation deletes a job's identifiers | `RevocationDuringAJobKeepsItsLabels` | 0.3.0, and undone |
| A corrupt index erases intact segments | `CorruptIndexKeepsObjectsThatNoPeerHas` | [store-damage](store-damage.md) |
| `--output /dev/stdout` replaces a file | `StandardStreamsCarryRecordsBatchesAndResults`, `DescriptorIsAppendedToOnlyAtCommit` | Undone |
| New keys or a new version stop a circuit | `circuit_takeover_test.cc` | [metadata-restore](metadata-restore.md) |
| A rolling restart exhausts the attempts | `OrderlyStopsDoNotCountAsCrashes` | [task-memory](task-memory.md) |
| A cut plan exceeds the workspace | `StreamsAPartWhoseCutWouldExceedTheWorkspace` | [task-memory](task-memory.md) |
| A job that fits no worker is accepted | `RefusesAJobWhoseInputsAndResultsFitNoWorkspace` | [task-memory](task-memory.md) |
| A store group that never served gets inputs | `OnlyTheOperatorAddsAStoreGroup`, `AStoreGroupThatFailedToStartIsNeverUsedAndCanBeRemoved`, `OutdatedAndInvalidGroupsAreIgnored` | Undone. The last passed at first, and was strengthened |
| A group's stores share a host | `RefusesReplicasThatShareOneOfSeveralHosts` | Undone |

## Leaks and access

| Fault | Test | Evidence |
|---|---|---|
| Rounding reveals the sign of the noise | `RoundingDoesNotRevealTheSignOfTheDecryptionNoise` | Undone. Only the added noise was removed, and its deviation failed the test |
| A retired secret is installed again | `SecretsThatAreKeptForAnotherClusterAreNotInstalledAgain`, `ASealSecretIsOneGenerationOnly` | Undone |
| A forked client hangs, and nothing can be pickled | `forked_child_is_refused_and_exits_without_harming_its_parent`, `spawned_child_exchanges_circuits_batches_and_results` | 0.3.0. The first hangs, with a timeout cut to 15 s |
| Insecure parameters need no consent | `CustomInsecureParametersNeedTheTenantsConsent` | Undone |
| An immediate regeneration switches to old targets | `AnImmediateRegenerationSwitchesToNoEarlierTarget`, `AnImmediateRegenerationNeedsNoTargetFile` | Undone |
| A killed command leaves decrypted rows | `AFileHasNoNameBeforeItsCommit` | Undone |
| Dropped columns and extreme patients reach the service | `dropped_column_of_an_array_keeps_its_position_but_not_its_range`, `dropped_columns_are_not_inputs`, `sampled_ranges_do_not_determine_the_extreme_samples` | 0.3.0 |
| An expired certificate works on an open connection | `RefusesACertificateThatExpiresOnAnOpenConnection`, `ConnectionEndsWithEitherCertificate` | Undone. The second hangs |
| A worker may delete every object | `AllowsEachRoleOnlyWhatItsJobNeeds`, `StoresEnforceThePolicy` | Undone |
| Secrets stay in memory, and decoding branches on data | `ASecretIsOutsideCoreDumpsAndLeavesNoCopy`, `DecodingExecutesTheSameInstructionsForEveryMessage` | [secret-memory](secret-memory.md) |
| TLS keys are never updated, and the client trusts the gateway's grid | `UpdatesItsKeyAndStaysReadable`, `ReadersDeriveTheNoiseAndTheGridThemselves` | Undone. The age limit of gRPC connections has no test |
| `keys generate` moves a secret out of SEAL | `ASealGenerationIsReplacedByAFileOnlyOnRequest` | Undone |
| Identifiers outlive their jobs, and piped records are copied outside `TMPDIR` | `LabelsLiveAsLongAsTheirJobOrBatch`, `LabelsExpireWithTheWindowOrTheGeneration`, `ACopyOfAnInputIsInTmpdirAndHasNoName` (new) | Undone |

## Outages

| Fault | Test | Evidence |
|---|---|---|
| A leader that is cut off stays | `leadership_test.cc` | [coordinator-runtime](coordinator-runtime.md) |
| Full stores cannot restart | `FullStoresRestartAndServeWhatOneOfThemLacks` | Undone |
| Adding a group does not cure a full one, and a frozen store reports `serving` | `AddingAGroupCuresAFullOne`, `StoresItsResultInAGroupThatHasRoom`, `FrozenDiskIsReportedWithoutAnyRequest` | Undone |
| Full stores: a job loops, no report, and one tenant can fill them | `FailsAfterAFewAttemptsWhileEveryStoreGroupIsFull`; a broken build; `DefaultQuotasLeaveHalfOfTheStoresToOtherTenants` | [task-memory](task-memory.md); [fault-check](fault-check.md); [coordinator-runtime](coordinator-runtime.md) |
| An etcd alarm stops the cluster | `TheHashFindsDamageOutsideTheCells`, `AlarmsAreDisarmed`, `OnlyTheTestedSeriesIsAccepted` | Undone |
| A flipped bit in a resident key or cached input stays | `AChangedKeyIsDroppedAfterItsNextUse`; `ReaderRejectsAPayloadThatIsCorruptInAStoresMemory` | [worker-corruption](worker-corruption.md); [store-damage](store-damage.md) |
| A server stops accepting after `EMFILE` | `AcceptsAgainAfterTheDescriptorLimitWasReached` | Undone |
| Uploads fail over a slow link | `SendsAPayloadOnceOverASlowLink`, `GrowsOnAFastLinkAndShrinksOnASlowOne` | Undone |
| Clocks that were ahead refuse new batches | `ClocksThatAreBrieflyAheadRefuseNoLaterBatch` | [coordinator-runtime](coordinator-runtime.md) |
| No batch finishes near the input quota | `OfConcurrentBatchesNearTheQuotaOneCanFinish`, `ARetryNearTheQuotaReplacesItsEarlierUploads` | [coordinator-runtime](coordinator-runtime.md) |
| The client aborts or fails under `ulimit -v` or on NFS | `RunsWithinALimitedAddressSpace`, `HomeAndOutputMayBeOnNfs` | 0.3.0 |
| It aborts on an empty identity file or a huge topology | `NamesAnInvalidTlsFile`, `RefusesHugeTopologyFilesBeforeParsingThem` | Undone |
| A worker keeps retired tables | `TheTablesOfUnusedCustomRingsAreFreedWithTheirKeys` | [worker-corruption](worker-corruption.md) |
| A worker loads plans without a reservation | `TasksWaitForRoomBeforeTheyReadTheirPlans` | [worker-corruption](worker-corruption.md) |
| Admissions keep copies of plans | `AdmissionsHoldNoCopyOfLargePlans` | [coordinator-runtime](coordinator-runtime.md) |
| Compilations take unbounded memory or time | `CompilationsAreBoundedEvenAfterTheirCallsAreCancelled`, `SkipsUnusedNodes` | Undone |
| A drained worker blocks jobs, and its successor stays drained | `SmallWorkersTakeOverFromTheOnlyLargeOneWhenItDrains`; `ARemovedWorkerLeavesNoDrainToItsSuccessor` | [task-memory](task-memory.md); undone |
| Python aborts at exit during a call | `exit_while_daemon_threads_are_in_calls` | 0.3.0 |

## Slow requests

These tests check a mechanism. They do not repeat the measured latencies.

| Fault | Test | Evidence |
|---|---|---|
| A small job waits behind its tenant's huge one | `AdmitsASmallJobBesideItsTenantsHugeJob`, `SmallerJobsOvertakeTheirTenantsHugeJob` | [task-memory](task-memory.md) |
| Slow disks shrink the gateway's window | `OneTenantUsesTheWholeCapacityHoweverSlowItsOperationsAre` | **None.** The window no longer exists |
| A paused peer delays a repair | `PausedReplicaDoesNotDelayARepair` | Undone |
| Retention gets other tenants refused | `RetentionDeletesABacklogOnePageAtATime` | [coordinator-runtime](coordinator-runtime.md) |
| Overload delays an uninvolved tenant | `IdleTenantPassesTwoNoisyOnesWithinTheReserve`, `BackloggedTenantsShareByWeightAndCost` | Undone, as a queue in order of arrival. The throughput under overload has no test |
| Clients stay with a slow or cut-off gateway | `GivesFewCallsToASlowGateway`, `ReportsALinkThatStopsRespondingWithinTwoSeconds`, `LeavesAGatewayThatCannotServe` | Undone. The last hangs |
| Queued calls fail late without stores | `RefusesInputsWhileNoStoreGroupIsReachable`, `AllWaitersFailAfterOneTimeoutWhileNothingFinishes` | Undone |
| Cancelled calls become jobs | `CancelledSubmissionsThatAreStillQueuedNeverReachTheCoordinator` | **None.** Cancellation destroys the handler, so a stale queue entry changed nothing. The test bypasses gRPC |
| Nothing replaces a lost node | `SpareTakesALostSlotSoThatALaterRestartIsNoOutage`, `AReplacedNodeThatResumesIsTheNextSpare` | Undone |
| `--steps` gives slow plans without a hint | `BatchIsOneJobAndBelongsToItsGeneration` (new assertion) | Undone |
| `job list` has no filter | `tenant_commands_test.cc` | **None.** 0.3.0 lacks the options. Time and memory have no test |
| A client sends everything to one gateway | `SpreadsLargeRequestsOverTheGateways` | Undone |
| `GetPlan` copies every circuit | `ARequestForOneCircuitCopiesNoOther` | [coordinator-runtime](coordinator-runtime.md) |
| A backlog of records becomes etcd keys | `ABacklogIsCopiedForwardInsteadOfBecomingKeys` | Undone |

## Bugs of the design review

The full group, the paused peer and the corrupt index are above.

| Bug | Test | Evidence |
|---|---|---|
| Placement ignores a worker's workspace | `EveryPolicyAvoidsWorkersWithTooLittleWorkspace` | [task-memory](task-memory.md) |
| A spill blocks the worker's control thread | `AFrozenDiskDelaysOnlyTheTaskThatNeedsASpill` | **None.** The simulator has no thread to block |
| The liveness probe uses the call quota and etcd | `APingDoesNotUseTheCallRateQuota` (new) | Undone. Independence of etcd has no test |
| A prefetch is dropped while no worker can load | `RetriesAGenerationPrefetchWhileNoWorkerHasSpaceForIt` | [task-memory](task-memory.md) |
| A job identifier from the future | `AnIdentifierFromTheFutureCostsOtherAdmissionsNoRead`, `RetentionReachesAnIdentifierFromTheFuture` | [coordinator-runtime](coordinator-runtime.md) |
| Concurrent calls compile one plan many times | `ConcurrentRequestsForAPlanShareOneCompilation` | Undone |
| A tenant stays dominant | None | Dominance no longer exists |
| Key uploads take quadratic time | `KeyUploadsRarelyListTheEarlierKeysAndStopExactlyAtTheQuota` | Undone |
| The scheduler assumes four tasks per key pass | `TheHedgeDelayFollowsTheWorkersSharedChunkCount` (new) | Undone |
| Only the root cgroup's limit is read | `IsTheLeastOfTheProcessGroupAndItsAncestors` | Undone |

## Findings that the earlier reviews left open

Those that are above are omitted, and so are stated limits and remarks on the benchmark.

| Finding | State |
|---|---|
| Two restores of one copy repeat an epoch | Fixed. `TwoRestoresOfOneCopyUseDifferentEpochs`: undone |
| Result bytes drift over changes of coordinator | Fixed. See committing usage in [coordinator-runtime](coordinator-runtime.md) |
| One tenant's long job keeps every tenant's uploads | Fixed. `AHeldAdmissionDelaysNoOtherTenantsInputs` was not seen to fail |
| A tenant runs 128 compilations | Fixed, with the compilations' memory above |
| 256 idle connections take all handshake slots | The slots no longer exist. `IdleConnectionsDelayNoOtherClient` (new) fails if accepting pauses for 10 s after 256 connections |
| `ListJobs` scans the whole cell | It reads one page of one tenant. No test |
| The search for secrets skips compressed segments | Fixed in the fault check |
| A tenant that fills a gateway's receive buffers gets other tenants' calls cancelled | **Not fixed.** Clients repeat the call, and `docs/guarantees.md` states it |
| A tenant's connections are not limited | **Not fixed** |
| About 43,000 metadata recoveries exhaust the epochs | **Not fixed.** Each still adds 100,000 |
| An invalid payload counts toward its tenant's input quota | **Not fixed**, by reading: the admission still precedes the validation |
| A coordinator aborts at the thread limit; a worker's report is never split | Not examined |

## What the check found

No fix of a known fault was found missing. Five faults had no test, and one test passed without its fix: its outdated store group had
the current node names, and a client replaces a channel only when the name changes.

Wrong guesses: three more tests passed at first because the wrong code had been switched off. A batch sum carries its known
answers in the imaginary part, the leader record has a checksum of its own, and a topology has its own size limit.

## The scheduler's property test

With other seeds, `EveryJobSucceedsDespiteFaultsAndNothingLeaks` failed for about one case in 400. Of 24 seeds, all failed within 1,500 cases.
Neither cause was in the scheduler.

| Seeds | Cause | Change |
|---|---|---|
| 22 | The simulation counted operations 1 s after the last job. A prefetch was still loading, and ended by itself | It waits for prefetches, and for nothing else |
| 2 | Slow cores raised the backlog to its limit, and a job was refused with `OVERLOADED`, as designed | The test raises that limit, so every job must still succeed. Permitting refusals would have been less strict |

All 24 seeds then passed 1,500 cases each.
