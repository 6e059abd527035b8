# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry
describes the code of its time. [docs/](../docs) describes the present. Where the manual gives only
an outline, the entry's section "Rules in 0.5.0" has the exact rules and constants.

## CKKS evaluator

- [evaluator-kernels](decisions/evaluator-kernels.md): the NTT and the other vector kernels
- [key-switch-memory](decisions/key-switch-memory.md): key switching is bound by memory
- [software-prefetching](decisions/software-prefetching.md): what limits a key switch without its memory traffic
- [loaded-kernels](decisions/loaded-kernels.md): why a loaded worker is slower than an idle core
- [lazy-kernels](decisions/lazy-kernels.md): where a saturated worker's cycles go, and why its keys are not weighted
- [pipelined-kernels](decisions/pipelined-kernels.md): software pipelines in the NTT and the key products, and the rate of operations that limits them
- [two-prime-digits](decisions/two-prime-digits.md): fewer NTTs with the keys that SEAL can produce
- [hybrid-keys](decisions/hybrid-keys.md): keys on one pool of primes
- [compact-ciphertexts](decisions/compact-ciphertexts.md): sending only selected coefficients
- [resident-key-storage](decisions/resident-key-storage.md): the forms of a key in memory
- [real-ring](decisions/real-ring.md): twice the slots for real circuits, with its parameters and bound
- [engine-comparison](decisions/engine-comparison.md): timings against SEAL and OpenFHE
- [bootstrap-evaluator](decisions/bootstrap-evaluator.md): the bootstrap's algorithm, keys and speed
- [bootstrap-error-bound](decisions/bootstrap-error-bound.md): certifying a bootstrap's error

## Compiler

- [error-bound](decisions/error-bound.md): scales and the error bound
- [rotation-schedules](decisions/rotation-schedules.md): trading compute for key bytes
- [fitted-plans](decisions/fitted-plans.md): a ring, primes and keys for each circuit
- [layouts](decisions/layouts.md): the bytes that a job carries
- [long-vectors](decisions/long-vectors.md): vectors beyond one ciphertext, and statistics of a batch
- [position-tags](decisions/position-tags.md): detecting a misplaced ciphertext that has no known answer
- [functions](decisions/functions.md): logarithms, kinks, exact thresholds, and what needs bootstrapping
- [series-in-lanes](decisions/series-in-lanes.md): NEWS2 and CKD-EPI in the slots that a small batch leaves idle
- [series-from-digits](decisions/series-from-digits.md): the client encodes a column as Chebyshev digits, which saves its series' squarings
- [tree-ensembles](decisions/tree-ensembles.md): default boosting and forests, in columns and in a grid
- [paired-grid](decisions/paired-grid.md): why a grid's cost per record is flat, and both parts of a slot in its matrices
- [bootstrap-insertion](decisions/bootstrap-insertion.md): where bootstraps go, and why that failed for ReLU networks
- [relu-networks](decisions/relu-networks.md): bootstrapping only a ReLU's step, its certificate, and gains by affine forms and ellipsoids
- [convolutions-and-normalization](decisions/convolutions-and-normalization.md): layouts of wide layers, deeper networks, GELU and layer normalization
- [network-bound](decisions/network-bound.md): each step of a network's bound, for a reviewer
- [review-real-ring-and-networks](decisions/review-real-ring-and-networks.md): a model's review of the real ring, merging, the networks' bound, G5 and P1
- [decrypted-values](decisions/decrypted-values.md): noise on results, and the verifier

## Client

- [key-generation](decisions/key-generation.md): the speed of key generation and encryption
- [secret-lifecycle](decisions/secret-lifecycle.md): which secrets may become a generation
- [prepared-generations](decisions/prepared-generations.md): rotation in two steps, and secrets at rest
- [credentials](decisions/credentials.md): rotating the authority and revoking nodes
- [public-key-encryption](decisions/public-key-encryption.md): wards, and the noise of their ciphertexts
- [client-hardware-faults](decisions/client-hardware-faults.md): the client encrypts and decrypts twice
- [study-protocol](decisions/study-protocol.md): totals across hospitals, their approvals, and deliveries
- [secret-memory](decisions/secret-memory.md): constant-time decryption, and wiping secrets
- [seal-interoperation](decisions/seal-interoperation.md): keeping the secret in SEAL
- [csv-input](decisions/csv-input.md): reading CSV files without guessing
- [summary-rows](decisions/summary-rows.md): totals are guessed only where they change an answer
- [record-identity](decisions/record-identity.md): keeping each score with its patient
- [python-interface](decisions/python-interface.md): what is in Python and what in C++
- [installed-cpp-interface](decisions/installed-cpp-interface.md): the C++ headers and library that are installed
- [model-conversion](decisions/model-conversion.md): preprocessing, exact trees, and the cost of clinical models
- [final-link-on-client](decisions/final-link-on-client.md): the client applies a model's last sigmoid, within the same bound
- [splines-and-statsmodels](decisions/splines-and-statsmodels.md): spline bases on the client, and formulas
- [scorer](decisions/scorer.md): shared jobs for single records
- [client-throughput](decisions/client-throughput.md): 64 callers and a million patients
- [job-stream](decisions/job-stream.md): many jobs over one stream
- [idempotency-keys](decisions/idempotency-keys.md): matching a job to its request, resumed uploads, asyncio
- [gateway-failover](decisions/gateway-failover.md): detecting a paused gateway
- [slow-links](decisions/slow-links.md): telling a slow link from a failure
- [leader-choice](decisions/leader-choice.md): standbys measure what the leader measures, and a pure function compares them

## Placement

- [placement-policy](decisions/placement-policy.md): the first policy
- [scarce-keys](decisions/scarce-keys.md): placement when the keys do not fit
- [miss-batching](decisions/miss-batching.md): tenants take turns to load their keys
- [batch-placement](decisions/batch-placement.md): forming batches of merged jobs, their charges and their keys
- [saturation](decisions/saturation.md): where a saturated pool's time goes, fuller batches and fewer copies
- [slot-utilization](decisions/slot-utilization.md): why merged tasks ran half empty at saturation, and the deep network's least limbs
- [tail-latency](decisions/tail-latency.md): noisy tenants, idle pools and new generations
- [generation-prefetch](decisions/generation-prefetch.md): loading a generation's keys before its commit
- [slow-workers](decisions/slow-workers.md): routing around slow workers
- [placement-switches](decisions/placement-switches.md): what each switch gains, and which were deleted
- [simulator](decisions/simulator.md): the capacity simulator's costs and accuracy

## Workers

- [worker-execution](decisions/worker-execution.md): how tasks run
- [worker-memory](decisions/worker-memory.md): enforcing the budgets
- [task-memory](decisions/task-memory.md): one estimate of a task's workspace
- [automatic-key-storage](decisions/automatic-key-storage.md): seeded keys with cached expansions
- [key-disk-cache](decisions/key-disk-cache.md): copies of keys on a worker's disk
- [worker-corruption](decisions/worker-corruption.md): detecting bit flips in caches
- [linear-check](decisions/linear-check.md): one checked run instead of two
- [merging](decisions/merging.md): jobs that share ciphertexts
- [merging-by-addition-and-rotation](decisions/merging-by-addition-and-rotation.md): which plans merge their inputs, and their bound
- [merging-by-selection](decisions/merging-by-selection.md): a mask instead of a key switch for each merged job
- [sibling-functions](decisions/sibling-functions.md): equal functions in one ciphertext
- [merged-dot-products](decisions/merged-dot-products.md): risk scores that merge in their weights
- [victim-cache](decisions/victim-cache.md): evicted constants and checks in the unused key budget, and a reserve for small checks
- [workspace-policy](decisions/workspace-policy.md): shared step scratch space, packed checks, and caching by saved time per byte

## Runtime and gateway

- [runtime](decisions/runtime.md): one runtime for every server role
- [data-path](decisions/data-path.md): the cost of moving bytes
- [fixed-cost](decisions/fixed-cost.md): a job's CPU time outside arithmetic
- [input-forwarding](decisions/input-forwarding.md): sending an input once, through a store
- [small-job-latency](decisions/small-job-latency.md): where a small job's time goes
- [noisy-tenant](decisions/noisy-tenant.md): fair shares when the stores saturate first
- [submission-windows](decisions/submission-windows.md): congestion windows instead of repeated refusals
- [backlog-order](decisions/backlog-order.md): why old jobs were passed under overload, and how a tenant's windows share slots
- [held-inputs](decisions/held-inputs.md): a waiting job runs from its gateway's memory
- [gateway-loop](decisions/gateway-loop.md): one loop, with the per-byte work on other cores
- [gateway-queue](decisions/gateway-queue.md): the weighted queue that replaced that design
- [tenant-limits](decisions/tenant-limits.md): quotas on memory, calls and storage

## Coordinator and metadata

- [single-writer](decisions/single-writer.md): one ordered stream of writes per cell
- [cluster-version](decisions/cluster-version.md): one version for rolling upgrades and migrations
- [full-keysets](decisions/full-keysets.md): 9 GB keysets on workers of 16 GB
- [power-loss](decisions/power-loss.md): lost zones and lost power on separate machines
- [time-breakdown](decisions/time-breakdown.md): where the time goes at full size, beside the limits
- [metadata-session](decisions/metadata-session.md): election without leases or watches
- [metadata-log](decisions/metadata-log.md): one log segment per etcd transaction
- [leader-handover](decisions/leader-handover.md): replacing a leader that is cut off
- [identifiers-and-collection](decisions/identifiers-and-collection.md): idempotent submission, and deleting unreferenced objects
- [coordinator-runtime](decisions/coordinator-runtime.md): the coordinator as coroutines
- [coordinator-scale](decisions/coordinator-scale.md): one coordinator for 1,000 workers
- [coordinator-wake-ups](decisions/coordinator-wake-ups.md): I/O threads and spaced wake-ups for a loaded loop
- [flat-shard](decisions/flat-shard.md): fewer archive reads, one state machine for a job's life, and one mutation per commit
- [provisional-jobs](decisions/provisional-jobs.md): one commit accepts and finishes a waiting job, and the results that no record names
- [coordinator-shards](decisions/coordinator-shards.md): shards with their own leaders, one scheduler, and tenant moves
- [metadata-restarts](decisions/metadata-restarts.md): restarting etcd members whose disks may be old
- [decommissioning](decisions/decommissioning.md): removing a store group or a shard under load, and adding a shard without restarts
- [gateway-discovery](decisions/gateway-discovery.md): how clients learn and remember gateways, and when they must not
- [dependencies](decisions/dependencies.md): a RocksDB hang, the pinned etcd revision, private interfaces of gRPC, and etcd 3.5
- [zones](decisions/zones.md): placing replicas and spares, and the gap after a zone's loss
- [spare-metadata](decisions/spare-metadata.md): replacing a lost metadata node without an operator
- [five-metadata-nodes](decisions/five-metadata-nodes.md): restarting four members without the fifth
- [simulated-histories](decisions/simulated-histories.md): what the fault histories cover, and the broken builds that they catch
- [metadata-checksums](decisions/metadata-checksums.md): detecting a corrupt etcd database
- [backup](decisions/backup.md): backup and restore, the dashboard and installation
- [backup-snapshots](decisions/backup-snapshots.md): a backup only adds a snapshot, and expiry is a separate command
- [packs](decisions/packs.md): where a small job's time goes, and why results share requests instead of objects
- [state-index](decisions/state-index.md): a listing by state that does not read the successful jobs
- [stored-compilations](decisions/stored-compilations.md): a plan is compiled once for all gateways and generations
- [repeated-backups](decisions/repeated-backups.md): range digests instead of log cursors, and batches for restores and refills
- [operator-trial](decisions/operator-trial.md): what a new operator found by following the manual
- [metadata-restore](decisions/metadata-restore.md): recovery from old metadata
- [audit-log](decisions/audit-log.md): events and usage that a crash cannot lose
- [ledger](decisions/ledger.md): random identifiers, listed certificates, and the facts that outlast a restore
- [tenant-deletion](decisions/tenant-deletion.md): roles, and deleting tenants, circuits and targets
- [model-catalog](decisions/model-catalog.md): running a model without receiving its weights

## Stores

- [store-layout](decisions/store-layout.md): where content lies on disk
- [store-catch-up](decisions/store-catch-up.md): returning with an old or empty disk
- [batch-copies](decisions/batch-copies.md): the speed of a refill, a repair and a merge
- [in-sync-set](decisions/in-sync-set.md): restarting beside a lost store, and the flaw that Spin found
- [assigned-disk-identity](decisions/assigned-disk-identity.md): only `init` and `restore` issue a disk's identity
- [store-damage](decisions/store-damage.md): corrupt, full and unresponsive disks
- [store-runtime](decisions/store-runtime.md): the store as coroutines
- [tombstone-merging](decisions/tombstone-merging.md): the space of deleted jobs
- [spare-stores](decisions/spare-stores.md): replacing a lost store without an operator

## Benchmarks

- [benchmark-driver](decisions/benchmark-driver.md): offering and verifying the load
- [baseline-tuning](decisions/baseline-tuning.md): tuning the baseline policies
- [first-end-to-end](decisions/first-end-to-end.md): the first working version, as a baseline
- [policy-results-0.2.0](decisions/policy-results-0.2.0.md): the policies in release 0.2.0, with [raw rows](decisions/results-0.2.0)
- [policy-results-0.3.0](decisions/policy-results-0.3.0.md): the policies with automatic key storage, and the figures of that release on [one](decisions/results-0.3.0/one-machine.md) and [many](decisions/results-0.3.0/many-machines.md) machines
- [cost-by-circuit](decisions/cost-by-circuit.md): time and bytes by circuit and batch size, beside 0.3.0
- [cluster-throughput](decisions/cluster-throughput.md): the main job on 20 workers, and its limits
- [national](decisions/national.md): converted models beside bulk jobs, and where their time goes

## Checks and reviews

- [ci-time](decisions/ci-time.md): parallel phases, shared caches and one limit on jobs
The reviews were done by models.

- [fault-check](decisions/fault-check.md): testing the promises under injected faults
- [independent-promise-check](decisions/independent-promise-check.md): a second recorder and checker for 0.5.0, and the manual's procedures
- [regression-tests](decisions/regression-tests.md): whether each known fault's test detects it
- [sanitizers](decisions/sanitizers.md): sanitizers with uninstrumented libraries
- [new-user-check](decisions/new-user-check.md): the manual, run from a fresh clone
- [review-servers](decisions/review-servers.md): the server roles
- [review-cryptography](decisions/review-cryptography.md): parameters, randomness and the noise analysis
- [review-functions-and-public-keys](decisions/review-functions-and-public-keys.md): thresholds, ranges, wards, result checks and the catalog
- [review-compiler-and-client](decisions/review-compiler-and-client.md): the compiler, the client and the commands
- [review-data-path-and-limits](decisions/review-data-path-and-limits.md): the data path and the limits
- [review-engine-and-placement](decisions/review-engine-and-placement.md): the evaluator and placement
- [review-log-storage-and-fairness](decisions/review-log-storage-and-fairness.md): log segments, key storage and fair shares
- [review-streams-and-shards](decisions/review-streams-and-shards.md): the job stream, idempotency keys, tenant moves and changed fault tests

## Decisions of 0.5.1

- [admission-leases](decisions/admission-leases.md): An admission belongs to the calls that use it
- [bounded-handshakes](decisions/bounded-handshakes.md): No timeout multiplies work
- [bounding-model-rounding](decisions/bounding-model-rounding.md): Bounding a float32 model's rounding
- [column-checks](decisions/column-checks.md): One run for the columns of trees
- [conflicting-writes](decisions/conflicting-writes.md): Several writers of one name
- [cost-of-the-fixes](decisions/cost-of-the-fixes.md): What the fixes of 0.5.1 cost the main job
- [earlier-plans](decisions/earlier-plans.md): Plans that 0.5.0 compiled wrongly
- [least-plans](decisions/least-plans.md): How far the plans of `secure` are from the least arithmetic
- [metadata-faulty-disks](decisions/metadata-faulty-disks.md): Metadata nodes that respond but cannot work
- [ordered-grid](decisions/ordered-grid.md): A grid in the order of the trees
- [overtaking](decisions/overtaking.md): The tail of `national`: overtaken tasks, workers' speeds and bulk workers
- [page-listings](decisions/page-listings.md): A backup's page has a listing from which it can be rebuilt
- [plan-comparison](decisions/plan-comparison.md): Comparing a plan with its circuit as it was written
- [procedure-sequences](decisions/procedure-sequences.md): Random sequences of the operator's procedures
- [promises-and-manual](decisions/promises-and-manual.md): Promises that became weaker, and documents that disagreed
- [recording-facts](decisions/recording-facts.md): The shard records its facts, and no lock waits for the stores
- [recovery-backlog](decisions/recovery-backlog.md): The backlog after a fault
- [segment-checks](decisions/segment-checks.md): Less work for networks with bootstraps
- [shared-memory-budget](decisions/shared-memory-budget.md): Keys, tasks, constants and checks share one budget
- [slowest-jobs](decisions/slowest-jobs.md): Where the slowest jobs' time goes
- [thousand-workers](decisions/thousand-workers.md): A thousand workers under faults
- [ties](decisions/ties.md): What a tie is
- [unreadable-metadata-logs](decisions/unreadable-metadata-logs.md): When a restart may omit an unreadable metadata log
- [work-conservation](decisions/work-conservation.md): No task waits beside a free worker
- [worker-passes](decisions/worker-passes.md): The passes around a worker's arithmetic

## Bugs

Each entry gives the finder, the cause, the fix, its cost and its test. Labels such as LOSS-1 name the bugs that were known at 2e55e21, and those such as W1 the bugs of 0.4.0.

### Known at 0.5.0, or found since

Labels such as F12 and K9 name the bugs that were known at 0.5.0.

- [F69: an `identity.pem` that was briefly empty aborted the process](bugs/authority/empty-identity-aborts-process.md)
- [F36: an exchange of the ledger succeeded without reaching anyone](bugs/authority/ledger-exchange-reaches-nobody.md)
- [K44: a lost tenant's name could join two hospitals](bugs/authority/lost-tenant-shared-with-another-hospital.md)
- [K19: a former authority's `revoked.pem` stopped every node](bugs/authority/stale-revocation-list-stops-nodes.md)
- [Four bugs around a damaged snapshot](bugs/backup/after-a-damaged-snapshot.md)
- [One corrupt file refused a whole restore](bugs/backup/corrupt-file-refuses-restore.md)
- [F29 and K5: damage to a backup was missed, or never repaired](bugs/backup/damage-is-missed-and-stays.md)
- [F31: a damaged newest index made a restore ignore later revocations](bugs/backup/damaged-index-hides-revocations.md)
- [A shard's decommissioning forgot retired SEAL secrets](bugs/backup/decommission-forgets-fingerprints.md)
- [An expiry kept a killed backup's temporary files](bugs/backup/expiry-keeps-temporary-files.md)
- [F23: an expiry on another host erased a confirmed snapshot's files](bugs/backup/expiry-on-another-host.md)
- [K2 and K3: losses and mixed disks that leave no evidence](bugs/backup/losses-without-evidence.md)
- [A tenant that a restore had lost came back without its retention periods](bugs/backup/recreated-tenant-loses-retention.md)
- [One rotation on a shard that was added and removed cost every tenant its keys](bugs/backup/removed-shard-retires-all-keys.md)
- [F35 after a failover: a restore set an earlier, longer retention period and named nobody](bugs/backup/restore-hides-shortened-retention-after-failover.md)
- [A verified backup of full stores with a study could not be restored](bugs/backup/restore-of-full-stores-with-study.md)
- [F34: a restore renewed the budget of a target that was newer than the backup](bugs/backup/restore-renews-later-target.md)
- [F35 and K58: a restore, or its undoing, silently reverted a shortened retention period](bugs/backup/restore-reverts-shortened-retention.md)
- [K43 and K45: facts that every copy has lost](bugs/backup/rollback-of-every-copy.md)
- [One stopped standby during a backup made every tenant need new keys](bugs/backup/stopped-standby-retires-all-keys.md)
- [A snapshot had a study's shares without their payloads](bugs/backup/study-message-without-payload.md)
- [A tenant that was created during a backup was restored with the usage of lost jobs](bugs/backup/usage-of-tenant-created-during-backup.md)
- [K56: two checks compared clocks](bugs/backup/withdrawal-compares-clocks.md)
- [F16: with standard error closed, messages entered the result file](bugs/client/closed-standard-descriptors.md)
- [F43: concurrent large uploads closed each other's connections without end](bugs/client/concurrent-uploads-never-finish.md)
- [G1 and G4 had exceptions that they did not state (K59, X20, X21)](bugs/client/exceptions-to-g1-and-g4.md)
- [Failed calls leave files (parts of F81 and F82)](bugs/client/failed-calls-leave-files.md)
- [A failed read of a directory aborted a command, or made a backup incomplete](bugs/client/failed-listing-counts-as-empty.md)
- [Clients behind a hung proxy kept a direct client of their process from connecting](bugs/client/hung-proxy-blocks-direct-client.md)
- [The C++ library crashes at exit, and aborts beside generated code (F72)](bugs/client/library-shares-process-state.md)
- [F42 and K36: a process with 300 clients never reconnected](bugs/client/many-clients-never-reconnect.md)
- [K9: a program that packed slots itself could change the jobs that merged with its own](bugs/client/merging-without-consent.md)
- [Three old leads did not repeat (K33, K34, K36)](bugs/client/old-leads-rerun.md)
- [F70: Ctrl-C crashed or hung Python](bugs/client/recursive-interrupt-handler.md)
- [A redirected input file had no records](bugs/client/redirected-input-has-no-records.md)
- [Remainders of earlier fixes to clients and gateways (K6, K48, K51, K53)](bugs/client/remainders-without-tests.md)
- [F39: installing a certificate replaced a home's gateway addresses, and exposed its proxy password](bugs/client/renewal-rewrites-configuration.md)
- [A call can outlast its retry timeout, or fail before it (K55)](bugs/client/retry-timeout-is-inexact.md)
- [A small upload waits for its client's whole backlog (the rest of F43)](bugs/client/small-upload-waits-for-backlog.md)
- [F79: a timeout of `AsyncClient.submit` or `submit_batch` left its job running](bugs/client/timeout-leaves-job-running.md)
- [F24: `keys delete-target` created a secret that no backup procedure named](bugs/client/unannounced-secret.md)
- [A flipped bit in the client's parsing, row labels or key generation is not detected (K13)](bugs/client/unprotected-client-memory.md)
- [F25: `keys verify` vouched for secrets that could not be used](bugs/client/verify-accepts-unusable-backup.md)
- [F71: Python waited for threads that could not finish](bugs/client/waits-for-absent-threads.md)
- [A centered cutoff no longer tied with its record](bugs/compiler/centered-cutoff-misses-tie.md)
- [K12: some ciphertexts have no known answer](bugs/compiler/chunks-without-known-answers.md)
- [F5: a clamped count beside a subgroup's mean crashed the compiler](bugs/compiler/clamp-beside-division.md)
- [A computed fraction of a count tied with a sum](bugs/compiler/computed-fraction-of-a-count.md)
- [A computed cutoff ties in the plan, but not in the reference](bugs/compiler/cutoff-ties-only-in-the-plan.md)
- [Computed cutoffs on wide columns were refused](bugs/compiler/cutoffs-on-wide-columns-refused.md)
- [A function of a quotient became a second division](bugs/compiler/function-of-a-quotient-replaced.md)
- [F75: a larger `max_error` was refused](bugs/compiler/larger-error-refused.md)
- [K16: two roundings that had never been seen](bugs/compiler/median-and-mask-roundings.md)
- [A record was below a threshold with its own double](bugs/compiler/record-below-its-own-double.md)
- [Three comparisons that the fix of centered cutoffs left wrong or refused](bugs/compiler/remaining-ties.md)
- [F7: rounding took a result out of its range](bugs/compiler/rounding-leaves-range.md)
- [F6: a small batch's plan stated the input's shape twice](bugs/compiler/shape-stated-twice.md)
- [F2 and F3: a comparison took a small threshold for a tie](bugs/compiler/small-thresholds-taken-for-ties.md)
- [F1: a final softmax after a link function was never applied](bugs/compiler/softmax-dropped-behind-link.md)
- [A threshold one double beside a logarithm or an exponential tied with it](bugs/compiler/threshold-beside-a-function.md)
- [F4: with a resolution, a tree's threshold moved past a multiple](bugs/compiler/tree-threshold-past-multiple.md)
- [F37: an abandoned backup and a move blocked every revocation](bugs/coordinator/abandoned-flush-blocks-revocation.md)
- [Submissions end, inherit or abandon each other's admissions (F61, F62, F63)](bugs/coordinator/admissions-shared-or-abandoned.md)
- [K26: a backlog filled the stores, and its accepted jobs failed](bugs/coordinator/backlog-fills-stores.md)
- [F33: a rotation whose command was killed never reached the ledger](bugs/coordinator/fact-misses-ledger.md)
- [F32: a failed ledger write counted as written](bugs/coordinator/failed-ledger-write.md)
- [One flipped bit in the leader's copy of a job's record lost the acknowledged result](bugs/coordinator/flipped-job-record.md)
- [Full stores end a tenant's reads and listings after 500,000 reads (F58, K27, K37)](bugs/coordinator/full-stores-end-reads.md)
- [An interrupted upload of several parts held its quota for 5 minutes (the rest of F63)](bugs/coordinator/interrupted-upload-holds-quota.md)
- [Leases of replaced versions use the key quota, and are lost in a failover (K47, K52)](bugs/coordinator/leases-of-replaced-versions.md)
- [Moves of another tenant postponed retention for as long as they lasted](bugs/coordinator/moves-postpone-retention.md)
- [Four leads of early reviews (K39)](bugs/coordinator/old-leads.md)
- [Each repeated start of an upload reserves its job again, and stops other tenants](bugs/coordinator/repeated-starts-reserve-the-stores.md)
- [A steady load fills the stores, and accepted jobs fail (the rest of K26)](bugs/coordinator/reservation-ends-before-space-report.md)
- [A resumed upload waited, and was refused, on nearly full stores](bugs/coordinator/resumed-upload-refused-on-full-stores.md)
- [A retention update hung while the leader's disk hung](bugs/coordinator/retention-update-hangs-on-frozen-leader.md)
- [Two shards admit jobs for the same free space (the rest of K26)](bugs/coordinator/shards-reserve-the-same-space.md)
- [Two coordinators exchanged the lead for 30 s, and neither served](bugs/coordinator/slow-standby-loses-takeover.md)
- [A space claim expires while its shard is unreachable (the rest of K26)](bugs/coordinator/space-claim-expires-in-outage.md)
- [Accepted jobs lost their space to results and keys without a reservation (the rest of K26)](bugs/coordinator/space-outside-reservations.md)
- [Stalled disks give the permanent DISK_FULL](bugs/coordinator/stalled-disks-count-as-full.md)
- [A store group with two hung disks counted as full](bugs/coordinator/stalled-group-counts-as-full.md)
- [F41: a takeover from a silent leader took up to 21 s](bugs/coordinator/takeover-stalls-with-many-workers.md)
- [Waiting jobs that cross the result quota are computed, and then refused (F64)](bugs/coordinator/waiting-jobs-discarded-at-result-quota.md)
- [No alert fires for a shard without a leader, or for a burst of corruption (F80)](bugs/deployment/alerts-that-never-fire.md)
- [An old copy of the cluster directory could not follow a decommissioning](bugs/deployment/old-directory-after-decommissioning.md)
- [The documented renewal of a node's certificate omitted `chown` (part of F82)](bugs/deployment/renewal-omits-chown.md)
- [F73: a restore during a rolling upgrade committed the new cluster version](bugs/deployment/restore-commits-new-version.md)
- [F27: a restore depended on the hosts' old configurations](bugs/deployment/restore-uses-stale-configuration.md)
- [A process that starts without a name server cannot find its peers (K60)](bugs/deployment/start-without-name-server.md)
- [`cluster status` did not name every node that needs a restart for a spare](bugs/deployment/status-misses-stale-peers.md)
- [F30: one topology file gave other store groups, and a removed shard was published again](bugs/deployment/topology-is-derived-or-published-again.md)
- [F28: after an undone restore, the topology lacked a store group that the metadata used](bugs/deployment/topology-lacks-registered-group.md)
- [K32: one late hello refused `cluster upgrade`](bugs/deployment/upgrade-needs-every-hello.md)
- [F17: the bedside service answered a reused identifier with another patient's risk](bugs/examples/bedside-service-reused-identifier.md)
- [A tenant's listings blocked its status reads](bugs/gateway/listings-block-status-reads.md)
- [No job of a formula ran on small workers](bugs/gateway/missing-key-on-small-workers.md)
- [An input for another record count was accepted, and then reported as lost](bugs/gateway/wrong-record-count-accepted.md)
- [A bad sector in one etcd database, beside a slow disk, keeps the cluster down](bugs/metadata/bad-database-sector-beside-slow-disk.md)
- [Five metadata nodes with intact disks did not restart after one had copied a log](bugs/metadata/copied-log-blocks-five-nodes.md)
- [A corrupt database beside an unwritable disk kept three metadata nodes down](bugs/metadata/corrupt-database-beside-unwritable-disk.md)
- [An empty metadata node did not restart beside two that are cut off from each other](bugs/metadata/empty-node-beside-cut-link.md)
- [A metadata node with a faulty disk kept healthy ones from restarting (F50, F51, F52, F55)](bugs/metadata/faulty-disk-blocks-restart.md)
- [Three flaws in the restart plans of five nodes](bugs/metadata/five-node-plans-during-a-promotion.md)
- [Five metadata nodes do not restart with one joining, one empty and one read-only (rest of F50, open)](bugs/metadata/five-nodes-lack-a-third-voter.md)
- [Four of five metadata nodes did not restart after two interrupted joins](bugs/metadata/four-of-five-do-not-restart.md)
- [F22: a node that joined a sole voter erased the only other copy of the metadata](bugs/metadata/join-erases-second-copy.md)
- [A leader that loses only its large packets was not replaced (F59, F60)](bugs/metadata/leader-loses-large-packets.md)
- [Two nearly full metadata disks prevented a restart](bugs/metadata/low-space-prevents-restart.md)
- [A nearly full metadata node neither rejoined nor was replaced (rest of F54)](bugs/metadata/nearly-full-node-is-not-replaced.md)
- [A metadata node's log has lines that are not JSON (part of F81)](bugs/metadata/plain-text-in-log.md)
- [Five metadata nodes stalled for minutes after two reboots beside a slow disk](bugs/metadata/rejoin-beside-slow-voter.md)
- [K18: five metadata nodes restarted each other under load](bugs/metadata/restart-livelock-under-load.md)
- [A bad sector that is slow to report kept three metadata nodes down](bugs/metadata/slow-read-errors-block-restart.md)
- [A slow metadata voter yields to a node that cannot join](bugs/metadata/slow-voter-yields-to-failing-node.md)
- [A spare's interrupted join does not resume beside a disk that is old and unwritable (open)](bugs/metadata/spare-waits-for-unwritable-names.md)
- [Spares take any response for health (F53, F54)](bugs/metadata/spares-ignore-faulty-disks.md)
- [A stalled metadata disk counted as empty](bugs/metadata/stalled-disk-counts-as-empty.md)
- [One corrupt log kept three nodes down after another disk was briefly slow](bugs/metadata/truncated-log-is-never-omitted.md)
- [K4: two old metadata disks, or the loss of all, lose the last seconds](bugs/metadata/two-old-metadata-disks.md)
- [Read errors on one metadata disk, beside an old disk, lose accepted jobs (open)](bugs/metadata/unreadable-log-beside-old-disk.md)
- [An unreadable `member-names` let a restart omit the promoted spare](bugs/metadata/unreadable-names-hide-the-spare.md)
- [F10, K15: comparisons were traced as numbers](bugs/models/booleans-traced-as-numbers.md)
- [F8, F9: labelled constants were matched by position](bugs/models/constant-labels-matched-by-position.md)
- [XGBoost's default Cox model did not compile without `logits=True` (part of F76)](bugs/models/default-cox-exceeds-work-limit.md)
- [K14: PyTorch's exporters drop `divisor_override`](bugs/models/exporter-drops-divisor.md)
- [F12: a model's float32 rounding was only sampled](bugs/models/float32-rounding-sampled.md)
- [F77: listed models were refused](bugs/models/listed-inputs-refused.md)
- [`logits=True` changed other outputs of an ONNX network](bugs/models/onnx-logits-change-other-outputs.md)
- [F11, F13: a circuit accepted records that its model reads otherwise](bugs/models/record-form-not-recorded.md)
- [F76: a regressor ignored `logits=True`](bugs/models/regressor-ignores-logits.md)
- [The bound on float32 rounding refused ordinary models (a regression of F12's fix)](bugs/models/rounding-bound-refuses-default-models.md)
- [F12: two further gaps in the bound on a model's rounding](bugs/models/rounding-of-mixed-outputs.md)
- [F74: no circuit with `np.std` compiled](bugs/models/std-does-not-compile.md)
- [A target transformed by `log1p` skipped the bound on float32 rounding (F12)](bugs/models/transformed-target-skips-rounding-bound.md)
- [CatBoost in a scikit-learn wrapper lost its column names](bugs/models/wrapped-model-loses-column-names.md)
- [Some clean tables are refused for a statistic (K54)](bugs/records/clean-table-refused.md)
- [F18: a first record of dashes was skipped, and saved categories were rounded](bugs/records/dashes-and-large-categories.md)
- [K7, K8, K10, K11: inputs whose bytes have two meanings](bugs/records/equal-bytes.md)
- [F14: a result showed its scores under the identifiers of a later batch](bugs/records/result-aliases-caller-index.md)
- [A series without an input's column was scored with its other cells](bugs/records/series-record-read-as-column.md)
- [F47: a large cohort's statistic discarded its finished parts](bugs/scheduler/hedge-discards-finished-parts.md)
- [F49: jobs of several sizes multiplied a tenant's share](bugs/scheduler/job-sizes-multiply-share.md)
- [F45: a long task that had loaded its keys stopped all other loads on its worker](bugs/scheduler/long-task-blocks-key-loads.md)
- [Jobs waited 11 s on workers that were cut off together](bugs/scheduler/many-silent-workers-hold-jobs.md)
- [Leads in the scheduler and the worker that stay open](bugs/scheduler/open-leads.md)
- [Four paused workers failed a job beside a healthy one](bugs/scheduler/silence-counts-as-crash.md)
- [K24: small jobs stalled beside networks and large boosting jobs](bugs/scheduler/small-jobs-stall-beside-networks.md)
- [A new leader parsed each manifest twice per plan](bugs/scheduler/takeover-parses-manifests.md)
- [F48: a backlog with an estimate of zero stopped the other tenants](bugs/scheduler/zero-cost-backlog.md)
- [Three writers of one name stopped every backup (F26)](bugs/store/conflicting-writes-stop-backups.md)
- [A tenant's deletion did not reach a sealed store group](bugs/store/deleted-tenant-in-sealed-group.md)
- [Deletions that had failed were reported as done (F38, K46, K57)](bugs/store/failed-deletion-reported-as-done.md)
- [One flipped bit in one store's tombstone erased every tenant's objects on all three](bugs/store/flipped-tombstone.md)
- [The memory of a store with a hung disk grows without a limit](bugs/store/hung-store-memory-grows.md)
- [A study's message could be listed, and then vanish (K1)](bugs/store/listed-message-vanishes.md)
- [A study's listing failed beside a full successor (a regression of K1's fix)](bugs/store/listing-needs-space-in-successor.md)
- [A repeated write of a large object needed its space again](bugs/store/repeated-large-write-needs-space.md)
- [Clients' repeated writes starved the catch-up of a restarted group (K35)](bugs/store/repeated-writes-starve-catch-up.md)
- [A spare made an acknowledged study definition unreadable (F26)](bugs/store/spare-abstains-from-acknowledged-version.md)
- [F26: beside nodes of 0.5.0, a spare can replace or hide an acknowledged definition](bugs/store/spare-beside-previous-release.md)
- [No spare replaces a store whose disk hangs (the stores' part of F54)](bugs/store/spare-ignores-hung-store.md)
- [A spare store is never promoted if another store restarts after the loss (F57)](bugs/store/spare-store-waits-for-lost-store.md)
- [F40: two stores never served again after a short pause](bugs/store/stores-never-recover-from-reconnections.md)
- [An unreadable sector in a store's index was never repaired (F56)](bugs/store/unreadable-index-sector.md)
- [One flipped bit in a writer corrupted every copy of an object](bugs/store/unverified-upload.md)
- [Two stores take no writes if they cannot reach etcd (K21)](bugs/store/writes-need-etcd-beside-lost-store.md)
- [Tiny values were truncated, and a constant column refused a summary (F21, F78)](bugs/studies/absolute-tolerances.md)
- [Holders had to approve again beyond S3's exception](bugs/studies/approvals-repeated-after-restore.md)
- [Concurrent fits invalidated each other's approvals (F66)](bugs/studies/concurrent-fits-livelock.md)
- [`contribute` confirmed records that no total has (F19, F20)](bugs/studies/confirmed-records-not-in-total.md)
- [After a restore, `contribute` confirmed records that no total could have](bugs/studies/contribution-after-restore.md)
- [A delivery lacked rows or outputs, and told nobody (F15)](bugs/studies/delivery-drops-skipped-rows.md)
- [Members forgot their first holders, and a second history revealed one hospital (K40)](bugs/studies/first-roster-not-backed-up.md)
- [A consortium stopped at 128 studies or messages about holders (F65)](bugs/studies/listing-stops-after-one-page.md)
- [A consortium may stay stuck if a restore loses a generation and one of its new holders is lost](bugs/studies/lost-generation-and-holder.md)
- [The documented recovery from a restore wrote other messages (F67)](bugs/studies/restore-procedure-changes-messages.md)
- [Further ways around the overlap rule (K42)](bugs/studies/rollback-and-other-consortia.md)
- [`study status` said `released` for an unfinished fit (part of F82)](bugs/studies/status-of-unfinished-fit.md)
- [One dishonest holder of three could start two successors (K41, F68)](bugs/studies/two-successors-of-three-holders.md)
- [F44: the first benchmark driver missed its start time](bugs/testing/driver-misses-start-time.md)
- [K50: the known issues listed two bugs, and said that none gave a wrong answer](bugs/testing/incomplete-known-issues.md)
- [A test's placeholder for the leader record stopped the metadata nodes](bugs/testing/malformed-leader-record-in-a-test.md)
- [Tests' nodes got almost no CPU time beside other tests' daemons](bugs/testing/nodes-share-one-session.md)
- [`fault_check observe` reports G11 as kept without a restore (F83)](bugs/testing/unmeasured-restore-reported-as-kept.md)
- [A directed test drew a stale generation at random](bugs/testing/waiting-job-drew-a-stale-generation.md)
- [Two kinds of detected fault started no lasting probation](bugs/worker/faults-without-lasting-probation.md)
- [A flipped bit in a cached plaintext's header outlived its task](bugs/worker/flip-in-a-plaintexts-header.md)
- [Full stores made workers read their plans again](bugs/worker/full-stores-evict-plans.md)
- [F46: a plan above the budget for plans shut out every other plan](bugs/worker/large-plan-blocks-other-plans.md)
- [K17: a default forest's small job waited for its large one](bugs/worker/small-forest-job-waits.md)

### Lost data

- [LOSS-1: a backup after a loss of the stores erased the good one](bugs/backup/backup-after-store-loss.md) (superseded)
- [LOSS-2: after an older backup was restored, the next backup erased a newer one](bugs/backup/backup-after-older-restore.md) (superseded)
- [LOSS-3: a rebuilt cluster replaced the old cluster's backup](bugs/backup/backup-of-rebuilt-cluster.md)
- [LOSS-4: one store disk of another history deleted results on all three stores](bugs/store/store-disk-of-another-history.md) (superseded)
- [LOSS-5: a metadata recovery stopped the audit archive, and a restart hid archived events](bugs/metadata/audit-events-after-metadata-recovery.md)
- [A late batch was accepted after its identifiers had been deleted (LOSS-6)](bugs/records/late-batch-loses-labels.md)
- [A refused request overwrote the identifiers of its key's accepted job (LOSS-7)](bugs/records/keyed-labels-overwritten.md)
- [Replacing the signing key detached ward results from their patients (LOSS-8)](bugs/records/signing-key-loses-labels.md)
- [LOSS-9: a corrected `tenant create` kept the failed command's settings](bugs/authority/tenant-create-ignores-settings.md)
- [LOSS-10: `--retention 0100` was octal, and an empty value meant never](bugs/client/octal-options.md)
- [A target added during a passphrase change stayed under the old passphrase (LOSS-11)](bugs/client/protect-races-with-add-target.md)
- [Approvals under partial histories revealed one member's contribution](bugs/client/study-overlap-exemption.md)
- [LOSS-12: the override discarded writes that running nodes held](bugs/metadata/override-omits-running-node.md)

### Wrong answers

- [Rounding changed a study's small variances and standard errors](bugs/client/study-rounding-errors.md)
- [An XGBoost model of a sparse matrix converted as a dense one without `samples`](bugs/models/sparse-xgboost-without-samples.md)
- [WRONG-1: the zeros of a sparse matrix are missing to XGBoost, but were 0 to the circuit](bugs/models/xgboost-sparse-zeros.md)
- [WRONG-2: a scaler before trees was converted in float64, although it computes in float32](bugs/models/float32-scaler-before-trees.md)
- [WRONG-3: None was imputed, although the model had learned it as a category](bugs/models/none-category-imputed.md)
- [Row labels scored in place of values](bugs/records/mapping-keys-read-as-cells.md)
- [Subtotal rows counted as patients](bugs/records/subtotal-rows.md)
- [Missing values scored as unknown categories](bugs/records/missing-text-scored-as-unknown.md)
- [Accented categories scored as unknown](bugs/records/undecodable-category.md)
- [WRONG-8: a deleted circuit version ran again once its name was reused](bugs/coordinator/deleted-circuit-version-runs.md)
- [WRONG-9: categories and markers that a model compares in float32 never matched](bugs/models/float32-categories-and-markers.md)
- [WRONG-10: `convert_onnx(logits=True)` returned probabilities named `logit`](bugs/models/onnx-logits-are-probabilities.md)
- [WRONG-11: raw scores were named `probability`, and one of two was lost](bugs/models/onnx-scores-named-probability.md)
- [WRONG-12: the MELD example exceeded 40 and ignored dialysis](bugs/examples/meld-exceeds-40.md)
- [WRONG-13: the nightly pipeline omitted patients](bugs/examples/nightly-pipeline-omits-patients.md)
- [WRONG-14: the pages of a cluster's audit log skipped events](bugs/records/audit-pages-skip-events.md)
- [WRONG-15: ONNX's integer `Cast` and `Div` did not truncate](bugs/models/onnx-integer-truncation.md)
- [WRONG-16: `&=` and `|=` did not update aliases](bugs/compiler/in-place-logical-operators.md)
- [WRONG-17: a withdrawn model ran again after a restore](bugs/backup/withdrawn-model-after-restore.md)
- [WRONG-18: LightGBM's linear leaves became constants](bugs/models/lightgbm-linear-leaves.md)
- [WRONG-19: LightGBM rounds an integer array to float32, and the circuit did not](bugs/models/lightgbm-integer-array.md)
- [WRONG-20: with `logits=True`, the conversion error was measured on probabilities](bugs/models/logit-error-measured-on-probabilities.md)
- [`HER2+` read from `HER2-`](bugs/records/column-with-another-sign.md)
- [A diagnosis code decided the decimal separator](bugs/records/code-sets-decimal-separator.md)
- [`1.250` in a tab-separated file was read as 1.25](bugs/records/thousands-in-tab-separated-file.md)
- [WRONG-24: snapping an input to its resolution was outside the error bound](bugs/compiler/resolution-snap-error.md)
- [A flipped bit in a running task (WRONG-25)](bugs/worker/running-task-bit-flip.md)
- [W1: a given range was not enforced, and R's integer NA was a number](bugs/models/given-range-ignored.md)
- [W2: the column names of `samples` were dropped](bugs/models/sample-names-dropped.md)
- [W3: `merge` joined 4 rows with 3](bugs/records/merge-of-unequal-rows.md)
- [W4: an array with its channels last was flattened](bugs/records/channels-last-flattened.md)
- [W5: codes and other spellings were scored as unknown categories](bugs/records/codes-scored-as-unknown.md)
- [W7: probabilities were negative](bugs/compiler/negative-probabilities.md)
- [Two flips that the second run missed](bugs/worker/flips-that-two-runs-missed.md)
- [The members of a failed batch ran again on the defective core](bugs/worker/failed-batch-ran-on-defective-core.md)
- [The relation of a mask repeated the product's own multiplication](bugs/worker/mask-relation-repeated-the-product.md)
- [Faults in the compiler and the encoder (W8)](bugs/worker/compiler-and-encoder-faults.md)
- [`bench replay` called right results wrong (W10)](bugs/testing/replay-skips-preprocessing.md)

### Security

- [A second host gave a withdrawn target a switch key from the new secret (SEC-1)](bugs/client/withdrawn-target-returns.md)
- [SEC-2: a restore made a retired secret current again](bugs/backup/retired-generation-after-restore.md)
- [SEC-3: a gateway served revoked certificates during an unfinished restore](bugs/backup/gateway-during-restore.md)
- [SEC-4: after a restore, `tenant delete` reported success without deleting](bugs/backup/delete-tenant-after-restore.md)
- [A restored home reported encrypted secrets while one was in the clear (SEC-5)](bugs/client/restore-leaves-plain-secret.md)
- [SEC-6: a store that returned as the spare kept a deleted tenant's data](bugs/store/spare-keeps-deleted-data.md)
- [SEC-7: a revoked certificate opened streams, and a waiting call got its result](bugs/authority/revoked-certificate-on-open-calls.md)
- [SEC-8: `tenant revoke --all` of 8,192 certificates revoked none, and stopped the shard](bugs/authority/revocation-of-many-certificates.md)
- [With a SEAL secret, each host added different noise to one result (SEC-9)](bugs/client/seal-noise-differs.md)
- [SEC-10: renewing a `submit` certificate gave `admin`](bugs/authority/renewal-raises-role.md)
- [SEC-11: one tenant can exhaust a gateway](bugs/gateway/tenant-exhausts-gateway.md)

### Hangs and outages

- [HANG-1: a brief port conflict left etcd down](bugs/metadata/etcd-port-conflict.md)
- [HANG-2: adding a store group only postponed the outage of a full one](bugs/store/full-home-group.md)
- [HANG-3: `tenant delete` freed nothing on full stores](bugs/store/full-stores-block-tenant-deletion.md)
- [HANG-4: the generated keys did not run a registered circuit](bugs/client/generated-keys-miss-a-batch-class.md)
- [The keys of a catalog model left a registered circuit without a plan](bugs/client/model-keys-displace-a-plan.md)
- [HANG-5: a worker that could not keep or pass on values stalled a job](bugs/worker/lost-values-stall-job.md)
- [HANG-6: a pause of all workers failed a job as if four had crashed](bugs/worker/paused-workers-fail-jobs.md)
- [HANG-7: `keys generate` replaced a working subscription by a withdrawn version](bugs/coordinator/withdrawn-version-activated.md)
- [HANG-8: subscribing to a newer catalog version stopped running scorers](bugs/client/scorer-after-subscription.md)
- [A task exceeded the default workspace budget (HANG-9)](bugs/worker/default-workspace-budget.md)
- [HANG-10: seed 337097 did not finish a tenant's deletion](bugs/testing/simulated-operator-misses-leader.md)
- [HANG-11: an overloaded coordinator loses over half of its throughput](bugs/coordinator/overload-lowers-throughput.md)
- [HANG-12: a leader on a slow link is never replaced](bugs/coordinator/slow-leader-stays.md)
- [After a repaired cut, a leader on a slow link stayed for 10 minutes](bugs/coordinator/slow-leader-after-repaired-cut.md)
- [After a cut between two workers, a job stayed on a slow one beside an idle one](bugs/worker/slow-worker-after-repaired-cut.md)
- [A leader that was cut off from its only usable worker or gateway stayed](bugs/coordinator/leader-counts-unusable-peers.md)
- [A standby that could not lead hid a cut between two shards' leaders](bugs/coordinator/standby-hides-cut-between-leaders.md)
- [A coordinator without workers won election after election beside a slow one](bugs/coordinator/cut-off-coordinator-wins-elections.md)
- [A job that waited for a large worker made the lead alternate](bugs/coordinator/waiting-job-alternates-leaders.md)
- [A standby that was too slow to start a term repeated its handover](bugs/coordinator/slow-standby-repeats-handover.md)
- [One job that fit no worker left the lead on a slow link](bugs/coordinator/oversized-job-leaves-slow-leader.md)
- [Refusals on `StreamJobs` starved a gateway](bugs/gateway/streamed-refusals-starve-gateway.md)
- [A standby took every leader for silent after an outage of etcd](bugs/coordinator/leader-probe-is-refused.md)
- [A spare did not replace a metadata node that only the spare reached](bugs/metadata/spare-ignores-cut-off-member.md)
- [Gaps in the handover for a large worker](bugs/coordinator/large-worker-handover-gaps.md)
- [Jobs stayed on an impaired large worker beside idle smaller ones](bugs/worker/impaired-large-worker-keeps-jobs.md)
- [A write stayed in a slow store group if the other had just been slow](bugs/store/slow-write-not-redirected.md)
- [An upload on a silently dropped connection blocks for 10 minutes](bugs/client/dropped-connection-blocks-upload.md)
- [HANG-13, the remaining case: a flush of the index on a disk without a free byte](bugs/store/index-flush-without-a-free-byte.md)
- [HANG-13: stores without a free byte stopped serving deletions and reads](bugs/store/stores-without-a-free-byte.md)
- [Decommissioning stores without a free byte stopped their tenants](bugs/store/seal-needs-a-free-block.md)
- [HANG-14, the remaining case: a metadata disk from before a restore by 2e55e21](bugs/metadata/old-metadata-log-at-upgrade.md)
- [HANG-14: one metadata disk from before a restore kept the cluster from restarting](bugs/metadata/metadata-disk-of-another-history.md)

### Other promises

- [PROM-1: a restore charged tenants for results that did not exist](bugs/backup/result-quota-after-restore.md)
- [A restore charged for jobs that it had lost](bugs/backup/restore-counts-usage-twice.md)
- [A restore kept another `home.seed`, so one idempotency key made two jobs (PROM-2)](bugs/client/restore-keeps-other-seed.md)
- [After a passphrase change, the key backup could be neither updated nor restored (PROM-3)](bugs/client/restore-after-passphrase-change.md)
- [A job with a skipped record could not get its identifiers on another host (PROM-4)](bugs/records/ward-skip-labels.md)
- [A corrupt key gave a succeeded job that could not be decrypted (PROM-5)](bugs/client/corrupt-key-result.md)
- [PROM-6: a tenant without open jobs was refused once others had queued 8,320](bugs/gateway/idle-tenant-refused.md)
- [PROM-7: refused and cancelled submissions held the job and input quotas](bugs/gateway/refused-submissions-hold-quota.md)
- [Memory grew with the skipped records](bugs/records/skipped-records-memory.md)
- [A category taken for a header](bugs/records/category-taken-for-header.md)
- [PROM-10: listed models did not convert](bugs/models/listed-models-do-not-convert.md)
- [PROM-11: after 1,024 publications the catalog took no model again](bugs/coordinator/catalog-version-limit.md)
- [PROM-12: an unchanged circuit was charged again after each deletion of another](bugs/gateway/circuit-charged-again.md)
- [PROM-13: submissions got a permanent error while the only large worker restarted](bugs/worker/large-worker-restart.md)
- [PROM-14: a restore that was interrupted in its last step could not be repeated](bugs/backup/restore-interrupted-in-last-step.md)
- [`keys restore` did not replace a secret whose version field was corrupt (PROM-15)](bugs/backup/restore-refuses-corrupt-version.md)
- [PROM-16: a job just above the input quota got "upload token has expired"](bugs/gateway/input-quota-error.md)
- [PROM-17: a withdrawn version ran if an earlier version had the same content](bugs/coordinator/withdrawn-version-runs.md)
- [PROM-18: preparing or discarding a generation gave no audit event](bugs/coordinator/prepared-keys-not-audited.md)
- [PROM-19: a complex value could not be divided](bugs/compiler/complex-division-refused.md)
- [PROM-20: a final softmax was not rounded](bugs/compiler/softmax-not-rounded.md)
- [Repeated column names in results](bugs/records/repeated-result-columns.md)
- [PROM-22: the documents contradicted each other or the code](bugs/examples/contradictory-documents.md)

### Found later

- [O1: with one of two name servers down, a failover never completed](bugs/deployment/name-server-down.md)
- [O2: a replaced host that returned evicted its replacement repeatedly](bugs/metadata/replaced-host-returns.md)
- [O5: waiting metadata nodes advised the override that loses data](bugs/metadata/status-advises-override.md)
- [At the start of an overload, each tenant could reserve the whole share](bugs/coordinator/reservations-exceed-shares.md)
- [A SEAL rotation could be neither repeated nor completed with its secret](bugs/client/seal-rotation-not-repeatable.md)
- [A backup silently lacked the results of a shard that the leader did not know](bugs/backup/backup-omits-unknown-shard.md)
- [A backup verified without the keys of a prepared generation](bugs/backup/backup-without-prepared-keys.md)
- [A certificate of the retired authority kept working on its open connections](bugs/authority/retired-authority-keeps-connections.md)
- [A circuit file with CRLF or a byte order mark was another version in Python](bugs/compiler/circuit-file-line-endings.md)
- [A circuit publishes more than `max_published_outputs`](bugs/coordinator/published-outputs-per-ring.md)
- [A clamp at a halfway limit was rounded without a proof](bugs/compiler/clamp-at-halfway-limit.md)
- [A rounded sum of 40 tables of counts exceeded the work limit](bugs/compiler/rounded-sum-exceeds-work-limit.md)
- [A converted model refused a CSV file in decomposed Unicode](bugs/records/decomposed-file-refused.md)
- [A correct SEAL key was refused as another secret's](bugs/client/seal-correct-key-refused.md)
- [A cut between two shards' leaders leaves a moving tenant without service](bugs/coordinator/cut-between-shards-freezes-tenant.md)
- [A damaged index let a backup replace anything](bugs/backup/damaged-backup-index.md) (superseded)
- [A delayed attempt of a change undid a later one](bugs/coordinator/delayed-circuit-change.md)
- [A deleted tenant's data stayed in set-aside directories, index files and workers' memory](bugs/coordinator/deleted-tenant-remains.md)
- [A failing etcd and one old metadata disk lost confirmed writes](bugs/metadata/suspect-metadata-log-omitted.md)
- [A first record without numbers was dropped](bugs/records/first-text-record-dropped.md)
- [A forked child of a C++ program hung in the destructor of its `Client`](bugs/client/forked-child-hangs-in-destructor.md)
- [A healthy metadata member stopped its etcd, and a leader on a slow link kept the lead](bugs/metadata/healthy-metadata-member-stops.md)
- [A home could not open a shared backup under its own earlier passphrase](bugs/client/backup-under-earlier-passphrase.md)
- [A key rotation held the input quota, and doubled the job quota](bugs/coordinator/quotas-during-rotation.md)
- [A killed restore left its private key on disk](bugs/client/restore-identity-file.md)
- [A call failed at its fifth key rotation](bugs/client/fifth-rotation-fails-call.md)
- [A leader whose disk hung blocked every key rotation](bugs/coordinator/hung-generation-log.md)
- [A read-only disk on the leading coordinator stopped every key rotation](bugs/coordinator/read-only-coordinator-blocks-rotation.md)
- [A replacement by a spare could lose an object to the next bad disk](bugs/store/spare-promotion-loses-object.md)
- [A restore reinstated a lifted retention, and deleted the restored results](bugs/backup/restore-reverts-retention.md)
- [A restore reported success on disks that it had not restored](bugs/backup/restore-onto-used-disks.md)
- [A restore waited for a gateway that it had not started](bugs/backup/restore-waits-for-gateway.md)
- [A result that a filling group refused outlived its job, and made backups fail](bugs/coordinator/refused-result-remains.md)
- [A result that was read by job identifier dropped its skipped rows](bugs/records/reread-result-drops-skipped-rows.md)
- [A scorer of a replaced circuit stopped at the next key rotation](bugs/client/scorer-stops-after-rotation.md)
- [A scorer refused a new SEAL secret for a second after its import](bugs/client/scorer-refuses-new-seal-secret.md)
- [Assigning `AsyncClient.seal_secret` had no effect](bugs/client/async-client-ignores-attributes.md)
- [A very long timeout failed at once](bugs/client/long-timeout-overflows.md)
- [`run_many` raised a later batch's error before earlier results](bugs/client/run-many-error-out-of-order.md)
- [A keyed submission of an existing job saved no row labels](bugs/records/existing-job-lacks-labels.md)
- [Ctrl-C did not end a Python call that waited for the service](bugs/client/interrupt-ignored-during-retries.md)
- [`Client.run_many` never called `progress`](bugs/client/run-many-omits-progress.md)
- [`run_many` of a replaced circuit stopped at the next key rotation](bugs/client/run-many-stops-after-rotation.md)
- [`--input` refused a path that contains `=`](bugs/records/input-path-with-equals-sign.md)
- [After `keys delete-target`, a job's other outputs could not be read](bugs/client/deleted-target-hides-other-outputs.md) (superseded)
- [Python's `register_circuit` did not report that the name kept its previous version](bugs/client/registration-hides-pending-version.md)
- [A SEAL import did not report skipped circuits](bugs/records/seal-import-hides-skipped-circuits.md)
- [With `skip`, a batch without a valid record is refused](bugs/records/skip-refuses-invalid-batch.md)
- [After an assignment to `job_id`, a result had another job's patients](bugs/records/assigned-job-keeps-labels.md)
- [`TRUE` was an unknown category beside the category `True`](bugs/models/respelled-boolean-category.md)
- [`keys restore` accepted the backup of another tenant](bugs/client/key-backup-of-another-tenant.md)
- [An idempotency key refused equal records with other bits](bugs/client/idempotency-key-compares-bits.md)
- [Python's `run` and `run_many` saved no row labels](bugs/records/run-saves-no-labels.md)
- [A timeout of a NumPy type raised `TypeError`](bugs/client/numpy-timeouts.md)
- [A `dict` of nullable columns with missing values was refused as `samples`](bugs/models/nullable-samples-in-mapping.md)
- [Calls with a short timeout never got a plan](bugs/client/short-timeouts-never-get-a-plan.md)
- [A circuit near its error limit stopped every key rotation](bugs/coordinator/circuit-blocks-key-rotation.md)
- [A slow passphrase command held every call beyond its timeout](bugs/client/passphrase-command-ignores-timeout.md)
- [A heading or a note in a CSV file was imputed and scored](bugs/records/heading-scored-as-record.md)
- [Trees for float32 samples scored a CSV file wrongly](bugs/models/float32-trees-from-csv.md)
- [The dtype check accepted records that the model compares in another precision](bugs/records/common-dtype-of-records.md)
- [A note in a column of categories was scored as a patient](bugs/records/note-in-category-column.md)
- [A total that was saved with two decimals doubled a sum](bugs/records/rounded-total-row.md)
- [A second host could make a stolen signing key or a retired SEAL secret current again](bugs/coordinator/retired-key-returns.md)
- [A second host replaced a SEAL generation without `--leave-seal`](bugs/client/seal-replaced-without-leave-seal.md)
- [A stop request waited for the retry delay](bugs/client/stop-token-waits-for-retry.md)
- [A store on a slow link never caught up](bugs/store/slow-store-never-catches-up.md)
- [A store forgot the segments that were missing at its start](bugs/store/segments-lost-while-stopped.md)
- [A store's catch-up started again after each timeout](bugs/store/catch-up-restarts-after-timeout.md)
- [A store outage of three hours could fail a job before its timeout](bugs/store/long-store-outage.md)
- [A tenant with too many records stayed frozen in its move](bugs/coordinator/large-tenant-stays-frozen.md)
- [A worker that reaches no store reports `serving`, and takes tasks](bugs/worker/worker-without-stores-takes-tasks.md)
- [After `circuit delete`, a repeated idempotency key gets `NOT_FOUND`](bugs/client/idempotency-key-after-circuit-deletion.md)
- [After a loss of the cluster directory, the nodes refused their intact disks](bugs/authority/lost-cluster-directory.md)
- [After a restore of the cluster, a second host could import a retired SEAL secret](bugs/backup/restore-forgets-seal-fingerprints.md)
- [After a restore, a batch whose job had finished during the backup failed for good](bugs/backup/resubmission-after-restore.md)
- [After a spare had replaced metadata-0, `cluster init` could not create a new metadata cluster](bugs/metadata/bootstrap-after-metadata-replacement.md)
- [After two lost store disks, a backup erased the only copy of a result](bugs/backup/backup-after-two-lost-disks.md) (superseded)
- [After two store replacements, no backup could be restored](bugs/backup/restore-after-store-replacements.md)
- [An empty CSV cell was scored as a model's category `" "`](bugs/records/empty-cell-read-as-blank-category.md)
- [An operator's failed command undid a later one](bugs/authority/abandoned-operator-command.md)
- [Close did not end the selection of keys](bugs/client/close-waits-for-key-selection.md)
- [Concurrent commands lost revocations, and skipped a stage of a rotation](bugs/authority/concurrent-authority-commands.md)
- [Converted models: cells on which two documented rules disagree, and unchecked objectives](bugs/models/converted-cells-and-objectives.md)
- [Decimal commas read as R's row names](bugs/records/decimal-commas-read-as-row-names.md)
- [Jobs alternated between workers that were cut off from the stores](bugs/worker/workers-cut-from-stores.md)
- [Key generation ignored its timeout while it selected keys](bugs/client/key-selection-ignores-timeout.md)
- [Local nodes kept the authority's passphrase in their environment](bugs/client/passphrase-in-node-environment.md)
- [Misleading errors for a tenant with secrets both in SEAL and in its home](bugs/client/seal-and-home-secrets.md)
- [Moving other tenants fails a tenant's upload](bugs/coordinator/moves-fail-other-uploads.md)
- [New inputs did not skip a slow store group](bugs/store/slow-store-group.md)
- [No coordinator took over while etcd's leader was partly cut off](bugs/coordinator/no-takeover-behind-cut-etcd-leader.md)
- [Nullable and sparse pandas columns failed as `samples`](bugs/models/pandas-extension-samples.md)
- [Numeric codes scored as unknown categories](bugs/records/numeric-code-scored-as-unknown.md)
- [One kill of all workers failed jobs as if each had crashed four](bugs/worker/killed-workers-fail-jobs.md)
- [Padded categories and column names of a model never matched a file](bugs/records/padded-names-and-categories.md)
- [SEAL could not encode inputs at a plan's scale](bugs/client/seal-refuses-plan-scale.md)
- [Spares that `cluster up` added to a running cluster replaced nothing](bugs/store/spares-added-to-running-cluster.md)
- [Stores that reached no metadata node reported no problem](bugs/store/store-without-metadata-reports-serving.md)
- [The Debian package's documents linked to files that it lacked](bugs/examples/package-links.md)
- [The NEWS2 example had only the first SpO2 scale](bugs/examples/news2-lacks-scale-2.md)
- [A stopping coordinator used a destroyed I/O loop](bugs/gateway/stream-outlives-io-loop.md)
- [The ciphertext parser accepted a folded selection beyond the first half](bugs/compiler/folded-ciphertext-selection.md)
- [The fault check aborted when a compiler process ended during the search for secrets](bugs/testing/secret-search-of-ended-process.md)
- [After one lost and one old disk, a backup erased the only copy of results](bugs/backup/backup-after-lost-and-old-disk.md) (superseded)
- [The backup of a full store group did not restore to disks of the same size](bugs/backup/restore-of-full-group.md)
- [A repeated restore, and a metadata recovery, confirmed results that one store had](bugs/backup/restore-on-one-store.md)
- [A refused write and one lost disk made every backup fail](bugs/backup/refused-write-blocks-backup.md)
- [On full stores, one read or deletion made every backup fail](bugs/backup/full-stores-block-backup.md)
- [A backup failed if full stores had refused more than 32 MiB](bugs/backup/backup-of-many-refused-objects.md)
- [A metadata recovery took a refused job record for archived](bugs/coordinator/refused-record-counts-as-archived.md)
- [A refused write on a stopped store blocked listings, backups and the spare](bugs/store/refused-write-and-stopped-store.md) (**partly open**)
- [A store served before it had recorded the end of its refill](bugs/store/refill-recorded-late.md) (superseded)
- [A hung compiler process blocked its plan](bugs/gateway/hung-compiler-process.md)
- [After a loss of metadata, deleted jobs held the result quota](bugs/metadata/result-quota-after-metadata-loss.md)
- [A restore charged a tenant for a job that was deleted during the backup](bugs/backup/restore-charges-deleted-job.md)
- [A tenant that a restore had lost got the default audit retention](bugs/authority/recreated-tenant-reverts-retention.md)
- [After a refused key upload, a backup did not restore to disks of the same sizes](bugs/backup/refused-keys-block-restore.md)
- [A second disk was lost during a catch-up, and a backup then erased the only copy of results](bugs/store/second-disk-lost-during-catch-up.md) (superseded)
- [Undoing a restore reinstated a lifted retention period](bugs/backup/undone-restore-reverts-retention.md)
- [A tenant that a restore had lost gave a withdrawn target a key to its new secret](bugs/authority/recreated-tenant-forgets-withdrawal.md)
- [The memory of `keylease run` grew with the row count](bugs/records/run-memory-grows.md)
- [The variance of a complex value was the mean of its squares](bugs/compiler/complex-variance.md)
- [Three old metadata disks went unnoticed, and acknowledged results were deleted](bugs/metadata/old-metadata-not-detected.md)
- [Two compared values had an absolute tie tolerance](bugs/compiler/tie-tolerance-of-two-values.md)
- [Two slow stores failed a backup under load](bugs/backup/backup-beside-slow-stores.md)
- [Undoing a restore made a retired secret current again](bugs/backup/retired-generation-after-undone-restore.md)
- [Waiting for the cluster directory's lock ignored `--timeout`, and a restore took no lock](bugs/authority/directory-lock-timeout.md)
- [With an old copy of the cluster directory, revocations and deletions missed their target](bugs/authority/removals-from-old-directory.md)
- [With an old copy of the cluster directory, a revoked node certificate became valid again](bugs/authority/old-directory-unrevokes-node.md)
- [Concurrent tenant commands dropped a revocation that one of them had collected](bugs/authority/concurrent-revocation-merges.md)
- [With an old copy of the cluster directory, a rotation locked out later tenants](bugs/authority/rotation-omits-later-certificates.md)
- [After a total loss, a later tenant certificate could not be revoked](bugs/backup/restored-certificate-not-revocable.md)
- [After a total loss, a renewal gave a gateway a revoked serial number](bugs/authority/renewal-issues-revoked-serial.md)
- [After a restore, `tenant revoke` accepted another owner's serial number](bugs/authority/revoke-accepts-foreign-serial.md)
- [`tenant revoke --all` missed a certificate at an earlier bound](bugs/authority/revoke-all-below-earlier-bound.md)
- [A gateway kept the open calls of a certificate that only an epoch revoked](bugs/authority/epoch-leaves-calls-open.md)
- [A backup from an old cluster directory omitted the nodes' revocations](bugs/backup/backup-omits-node-revocations.md)
- [`revoke-node` failed for a node whose identity had been moved to its host](bugs/authority/revoke-node-without-identity.md)
- [An old cluster directory made a store group refuse its own disks](bugs/authority/old-directory-locks-out-store-group.md) (superseded)
- [`tenant list` showed the certificates of a lost authority as valid](bugs/authority/lost-authority-certificates-listed.md)
- [A read-only authority directory blocked tenant certificates](bugs/authority/read-only-authority.md)
- [With an old cluster directory, `tenant create` gave a new home an existing tenant](bugs/authority/old-directory-creates-existing-tenant.md)
- [With a wrong clock, a backup after a restore erased a newer backup](bugs/backup/backup-order-from-clock.md) (superseded)
- [A home deleted the row labels of a job that another host had merged or submitted](bugs/records/merged-batch-loses-labels.md)
- [A job with skipped rows and no identifiers was refused with its own input in the other client](bugs/records/skipped-rows-across-clients.md)
- [Saved labels of durations, periods and Arrow timestamps, or with a missing label, were not restored](bugs/client/time-labels-not-restored.md)
- [An interrupted `keys activate` could not be repeated after its drain had ended](bugs/client/activation-not-repeatable.md)
- [A comparison of `sum_records` was refused if the input could be negative](bugs/compiler/signed-batch-sum-refused.md)
- [Several steps that the manual lists did not convert](bugs/compiler/listed-steps-refused.md)
- [A proxy whose credentials contain `@` was silently bypassed](bugs/client/proxy-ignored-with-at-sign.md)
- [Models of older libraries lost their column names or refused missing values](bugs/models/older-model-libraries.md)
- [The manual's key backups omitted the wards' signing key](bugs/client/backup-procedure-omits-signing-key.md)
- [Column names ignored the case of ASCII letters only](bugs/records/column-case-outside-ascii.md)
- [A restore that was interrupted while etcd was created could not be repeated](bugs/metadata/interrupted-bootstrap.md)
- [A waiting metadata node did not say that its release is too old](bugs/metadata/waiting-member-hides-format-error.md)
- [The fault check attributed a result to the wrong one of two payloads](bugs/testing/ambiguous-conflicting-payloads.md)
- [Directed simulations used random keys, and did not replay](bugs/testing/unseeded-keys-in-directed-simulations.md)
- [A job waited twice for an input that its gateway could not send](bugs/gateway/held-input-awaited-twice.md)
- [The check for expired row labels delayed a job by up to 17 round trips](bugs/records/label-expiry-delays-jobs.md)
- [A padded `TRUE`, and a numeric note below Booleans, were scored as unknown categories](bugs/models/boolean-categories.md)
- [A compacted index file kept a deleted tenant's small objects](bugs/store/compacted-file-keeps-deleted-tenant.md)
- [A full store kept a deleted tenant's small objects (L4)](bugs/store/purge-needs-free-space.md)
- [A slow standby that reaches more workers repeatedly stops all jobs](bugs/coordinator/slow-standby-with-more-workers.md)
- [After a renewal, `revoke-node` missed an earlier release's certificate that only its host had](bugs/authority/renewal-hides-unknown-serial.md)
- [`rotate-authority` never left `trusting` if a node's identity was only on its host](bugs/authority/rotation-stuck-without-identities.md)
- [With one full and one stopped store, a read blocked backups](bugs/backup/full-and-stopped-store-block-backup.md)
- [After a restore, an earlier release's older backup could not be replaced](bugs/backup/older-backup-refused-after-restore.md) (superseded)
- [A keyed `run_many` whose first batch was skipped does not find the jobs of a deleted circuit](bugs/records/skipped-first-batch-blocks-resume.md)
- [An upload on a slow link is cancelled although it makes progress](bugs/client/slow-link-upload-times-out.md)
- [`#NA`, `-nan` and other missing values were unknown categories](bugs/records/further-missing-spellings.md)
- [`AsyncClient.run_many` ignored its timeout while its source waited](bugs/client/run-many-waits-for-source.md)
- [`cluster configure` accepted IPv6 addresses, on which no node starts](bugs/deployment/ipv6-topology.md)
- [The dashboard overflowed a thread's stack](bugs/deployment/dashboard-overflows-stack.md)
- [`cluster status` reported serving nodes as down in a large cluster](bugs/deployment/status-times-out-on-own-backlog.md)
- [`keys backup` and `keys verify` passed on a host that lacked the current secret](bugs/client/backup-lacks-current-secret.md)
- [Subtotals entered a cohort's sum unless each stood beside its group](bugs/records/subtotals-in-any-order.md)
- [A UUID among shorter pseudonyms refused a statistic](bugs/records/uuid-taken-for-concatenation.md)
- [`catalog publish` never listed what Chebyshev digits disclose](bugs/compiler/digits-missing-from-disclosures.md)
- [Nested lists of three axes were refused, and a link's operand was reported as an output](bugs/records/nested-lists-and-link-operands.md)
- [W6: a database client's rule or footer was scored as a patient](bugs/records/database-footer-scored.md)
- [L3: one lost or corrupt target file made a job's other outputs unreadable](bugs/client/lost-target-hides-other-outputs.md)
- [A job that was never refused waited for another job's retry hint](bugs/client/paused-job-inherits-hint.md)
- [O3: during an outage, concurrent calls ignored the retry timeout](bugs/client/outage-ignores-retry-timeout.md)

### Suspicions that were examined

- [A repeated write counted the one copy of its refused predecessor](bugs/store/refused-write-counted-as-stored.md)
- [An upgrade after a power loss set a promoted spare's data aside](bugs/store/upgrade-after-lost-cursors.md) (superseded)
- [A failed recovery from set-aside data was not retried](bugs/store/set-aside-recovery-not-retried.md)
- [A flipped index bit at the upgrade set a store's data aside](bugs/store/corrupt-index-at-upgrade.md)
- [Empty stores began a new history before the spare with the data had started](bugs/store/late-spare-is-set-aside.md) (superseded)
- [An archived job gave NOT_FOUND after only some disks were reverted](bugs/coordinator/listed-job-not-found.md)
- [After a restore, running clients and saved batches got `PLAN_MISMATCH`](bugs/backup/restore-loses-plans.md)
- [A restore reinstated a retention period that an earlier release had lifted](bugs/backup/restore-reverts-retention-after-upgrade.md)
- [A restore had changes without their audit events](bugs/backup/backup-omits-audit-events.md)
- [More than 4,096 waiting jobs delayed a client's other calls](bugs/gateway/waiting-calls-block-stream.md)
- [Tasks that failed in a store outage bypass placement](bugs/worker/retries-bypass-placement.md)
- [An idle tenant waits behind backlogs of very short jobs](bugs/worker/short-jobs-evade-fair-queueing.md)
- [O4: a small job waited for its tenant's backlog](bugs/worker/small-job-behind-own-backlog.md)
- [W9: undoing a restore kept the data of a later store group](bugs/backup/undone-restore-keeps-later-group.md)
- [W9: the upgrade stamped disks from both sides of a restore](bugs/backup/upgrade-stamps-mixed-disks.md)
- [`count_records` of a batch statistic was 1](bugs/compiler/count-of-statistic.md)
- [The header `0` of one unnamed column was scored as a patient](bugs/records/single-column-header-scored.md)
- [`get_result(inputs=...)` refused a job's own array](bugs/records/inputs-without-labels-refused.md)
- [A step after a large AdaBoostRegressor was refused by a node's name](bugs/models/step-after-median-refusal.md)
- [`--on-invalid skip` omitted every value with a thousands separator](bugs/records/grouped-number-skipped.md)
- [A key rotation during a backup was reported as lost data](bugs/backup/backup-during-rotation.md)
- [An object that was deleted during its read was reported as corrupt](bugs/store/deletion-during-read.md)
- [A backup during `tenant move` reported the tenant as lost](bugs/coordinator/moving-tenant-reported-lost.md)
- [An ONNX `LabelEncoder` with the key NaN differed from ONNX Runtime](bugs/models/onnx-nan-key.md)
- [Calls that waited for a gateway's loop escaped its memory limit](bugs/gateway/calls-wait-for-gateway-loop.md)
- [A metadata node cannot restart while its peers are cut off from each other](bugs/metadata/restart-beside-cut-metadata-link.md)
- [An unfinished `run_many` keeps Python from exiting](bugs/client/unfinished-run-many-blocks-exit.md)
- [Restoring a newer backup joins a lost tenant and a later one of its name](bugs/backup/newer-backup-joins-two-tenants.md)
- [L1: after a total loss, two hospitals with one name reached each other's jobs](bugs/authority/lost-tenant-reaches-successor.md)
- [L2: a revoked certificate was trusted again](bugs/authority/revoked-certificate-revived.md)
- [L2: an old local directory started nodes with revoked certificates](bugs/authority/old-local-directory-runs-revoked-node.md)
- [A long vector that is corrupted during encryption could give a plausible sum](bugs/client/corrupt-input-of-long-vector.md)
- [L2: after the upgrade, etcd accepted a revoked coordinator's renewed certificate](bugs/authority/revocation-omits-derived-serials.md)
- [L2: etcd and the homes accepted a revoked node's unlisted certificate](bugs/authority/etcd-accepts-unlisted-certificate.md)
- [A briefly slow client process never recovered](bugs/client/lookup-threads.md)
- [Two upgrades of the same disks could give different stamps](bugs/store/stamp-depends-on-a-random-incarnation.md)
- [An expiry removed intact snapshots and kept a damaged one](bugs/backup/expiry-keeps-damaged-snapshot.md)
- [After two lost store disks, an expiry removes the only copy of a result](bugs/backup/expiry-after-two-lost-disks.md)
- [A merged tombstone and an expired audit log hid a lost job from the backups](bugs/backup/loss-hidden-by-merge-and-audit-retention.md)
- [W9: the upgrade accepted a group from after an undone restore if no object was missing](bugs/backup/upgrade-accepts-group-of-undone-restore.md)
- [A restarted full store could not prove that a write was refused](bugs/store/restarted-full-store.md)
- [L2: the operator's connections to the stores accepted a revoked node's unlisted certificate](bugs/authority/operator-accepts-unlisted-store-certificate.md)
- [A store's restart failed a restore](bugs/backup/store-restart-fails-restore.md)
- [Two errors of a decommissioning misled the operator](bugs/store/misleading-decommission-errors.md)
- [A study listed a message that only one store had](bugs/store/unacknowledged-write-in-a-listing.md)
- [The restore of a full group to disks of the same size sometimes lacks space](bugs/backup/restore-of-full-group-lacks-space.md)
- [Leads on backups and restores](bugs/backup/leads.md)
- [Two costs of key selection](bugs/compiler/costly-key-selection.md)
- [Leads on the examples and on tracing](bugs/examples/leads.md)
- [Leads on records that were not bugs](bugs/records/leads.md)
- [Suspected losses in the stores](bugs/store/leads.md)

[prototypes/](prototypes) has experiments that are not part of the build.
