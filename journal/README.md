# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry
describes the code of its time. [docs/](../docs) describes the present.

## CKKS evaluator

- [evaluator-kernels](evaluator-kernels.md): the NTT and the other vector kernels
- [key-switch-memory](key-switch-memory.md): key switching is bound by memory
- [software-prefetching](software-prefetching.md): what limits a key switch without its memory traffic
- [loaded-kernels](loaded-kernels.md): why a loaded worker is slower than an idle core
- [two-prime-digits](two-prime-digits.md): fewer NTTs with the keys that SEAL can produce
- [hybrid-keys](hybrid-keys.md): keys on one pool of primes
- [compact-ciphertexts](compact-ciphertexts.md): sending only selected coefficients
- [resident-key-storage](resident-key-storage.md): the forms of a key in memory
- [engine-comparison](engine-comparison.md): timings against SEAL and OpenFHE

## Compiler

- [error-bound](error-bound.md): scales and the error bound
- [rotation-schedules](rotation-schedules.md): trading compute for key bytes
- [fitted-plans](fitted-plans.md): a ring, primes and keys for each circuit
- [layouts](layouts.md): the bytes that a job carries
- [long-vectors](long-vectors.md): vectors beyond one ciphertext, and statistics of a batch
- [position-tags](position-tags.md): detecting a misplaced ciphertext that has no known answer
- [functions](functions.md): logarithms, kinks, exact thresholds, and what needs bootstrapping
- [decrypted-values](decrypted-values.md): noise on results, and the verifier

## Client

- [key-generation](key-generation.md): the speed of key generation and encryption
- [secret-lifecycle](secret-lifecycle.md): which secrets may become a generation
- [prepared-generations](prepared-generations.md): rotation in two steps, and secrets at rest
- [credentials](credentials.md): rotating the authority and revoking nodes
- [public-key-encryption](public-key-encryption.md): wards, and the noise of their ciphertexts
- [secret-memory](secret-memory.md): constant-time decryption, and wiping secrets
- [seal-interoperation](seal-interoperation.md): keeping the secret in SEAL
- [csv-input](csv-input.md): reading CSV files without guessing
- [record-identity](record-identity.md): keeping each score with its patient
- [python-interface](python-interface.md): what is in Python and what in C++
- [installed-cpp-interface](installed-cpp-interface.md): the C++ headers and library that are installed
- [model-conversion](model-conversion.md): preprocessing, exact trees, and the cost of clinical models
- [scorer](scorer.md): shared jobs for single records
- [client-throughput](client-throughput.md): 64 callers and a million patients
- [job-stream](job-stream.md): many jobs over one stream
- [idempotency-keys](idempotency-keys.md): matching a job to its request, resumed uploads, asyncio
- [gateway-failover](gateway-failover.md): detecting a paused gateway
- [slow-links](slow-links.md): telling a slow link from a failure

## Placement

- [placement-policy](placement-policy.md): the first policy
- [scarce-keys](scarce-keys.md): placement when the keys do not fit
- [miss-batching](miss-batching.md): tenants take turns to load their keys
- [tail-latency](tail-latency.md): noisy tenants, idle pools and new generations
- [generation-prefetch](generation-prefetch.md): loading a generation's keys before its commit
- [slow-workers](slow-workers.md): routing around slow workers
- [placement-switches](placement-switches.md): what each switch gains, and which were deleted
- [simulator](simulator.md): the capacity simulator's costs and accuracy

## Workers

- [worker-execution](worker-execution.md): how tasks run
- [worker-memory](worker-memory.md): enforcing the budgets
- [task-memory](task-memory.md): one estimate of a task's workspace
- [automatic-key-storage](automatic-key-storage.md): seeded keys with cached expansions
- [key-disk-cache](key-disk-cache.md): copies of keys on a worker's disk
- [worker-corruption](worker-corruption.md): detecting bit flips in caches

## Runtime and gateway

- [runtime](runtime.md): one runtime for every server role
- [data-path](data-path.md): the cost of moving bytes
- [fixed-cost](fixed-cost.md): a job's CPU time outside arithmetic
- [input-forwarding](input-forwarding.md): sending an input once, through a store
- [small-job-latency](small-job-latency.md): where a small job's time goes
- [noisy-tenant](noisy-tenant.md): fair shares when the stores saturate first
- [gateway-queue](gateway-queue.md): the weighted queue that replaced that design
- [tenant-limits](tenant-limits.md): quotas on memory, calls and storage

## Coordinator and metadata

- [single-writer](single-writer.md): one ordered stream of writes per cell
- [metadata-session](metadata-session.md): election without leases or watches
- [metadata-log](metadata-log.md): one log segment per etcd transaction
- [leader-handover](leader-handover.md): replacing a leader that is cut off
- [identifiers-and-collection](identifiers-and-collection.md): idempotent submission, and deleting unreferenced objects
- [coordinator-runtime](coordinator-runtime.md): the coordinator as coroutines
- [coordinator-scale](coordinator-scale.md): one coordinator for 1,000 workers
- [coordinator-shards](coordinator-shards.md): shards with their own leaders, one scheduler, and tenant moves
- [metadata-restarts](metadata-restarts.md): restarting etcd members whose disks may be old
- [spare-metadata](spare-metadata.md): replacing a lost metadata node without an operator
- [simulated-histories](simulated-histories.md): what the fault histories cover, and the broken builds that they catch
- [metadata-checksums](metadata-checksums.md): detecting a corrupt etcd database
- [backup](backup.md): backup and restore, the dashboard and installation
- [operator-trial](operator-trial.md): what a new operator found by following the manual
- [metadata-restore](metadata-restore.md): recovery from old metadata
- [audit-log](audit-log.md): events and usage that a crash cannot lose
- [tenant-deletion](tenant-deletion.md): roles, and deleting tenants, circuits and targets
- [model-catalog](model-catalog.md): running a model without receiving its weights

## Stores

- [store-layout](store-layout.md): where content lies on disk
- [store-catch-up](store-catch-up.md): returning with an old or empty disk
- [store-damage](store-damage.md): corrupt, full and unresponsive disks
- [store-runtime](store-runtime.md): the store as coroutines
- [tombstone-merging](tombstone-merging.md): the space of deleted jobs
- [spare-stores](spare-stores.md): replacing a lost store without an operator

## Benchmarks

- [benchmark-driver](benchmark-driver.md): offering and verifying the load
- [baseline-tuning](baseline-tuning.md): tuning the baseline policies
- [first-end-to-end](first-end-to-end.md): the first working version, as a baseline
- [policy-results-0.2.0](policy-results-0.2.0.md): the policies in release 0.2.0, with [raw rows](results-0.2.0)
- [policy-results-0.3.0](policy-results-0.3.0.md): the policies with automatic key storage, and the figures of that release on [one](results-0.3.0/one-machine.md) and [many](results-0.3.0/many-machines.md) machines
- [cost-by-circuit](cost-by-circuit.md): time and bytes by circuit and batch size, beside 0.3.0
- [cluster-throughput](cluster-throughput.md): the main job on 20 workers, and its limits

## Checks and reviews

The reviews were done by models.

- [fault-check](fault-check.md): testing the promises under injected faults
- [regression-tests](regression-tests.md): whether each known fault's test detects it
- [sanitizers](sanitizers.md): sanitizers with uninstrumented libraries
- [new-user-check](new-user-check.md): the manual, run from a fresh clone
- [review-servers](review-servers.md): the server roles
- [review-cryptography](review-cryptography.md): parameters, randomness and the noise analysis
- [review-functions-and-public-keys](review-functions-and-public-keys.md): thresholds, ranges, wards, result checks and the catalog
- [review-compiler-and-client](review-compiler-and-client.md): the compiler, the client and the commands
- [review-data-path-and-limits](review-data-path-and-limits.md): the data path and the limits
- [review-engine-and-placement](review-engine-and-placement.md): the evaluator and placement
- [review-log-storage-and-fairness](review-log-storage-and-fairness.md): log segments, key storage and fair shares
- [review-streams-and-shards](review-streams-and-shards.md): the job stream, idempotency keys, tenant moves and changed fault tests

## Bugs

Each entry gives the finder, the cause, the fix, its cost and its test. The numbered bugs were known at 2e55e21.

### Lost data

- [LOSS-1: a backup after a loss of the stores erased the good one](bug-backup-after-store-loss.md)
- [LOSS-2: after an older backup was restored, the next backup erased a newer one](bug-backup-after-older-restore.md)
- [LOSS-3: a rebuilt cluster replaced the old cluster's backup](bug-backup-of-rebuilt-cluster.md)
- [LOSS-4: one store disk of another history deleted results on all three stores](bug-store-disk-of-another-history.md)
- [LOSS-5: a metadata recovery stopped the audit archive, and a restart hid archived events](bug-audit-events-after-metadata-recovery.md)
- [A late batch was accepted after its identifiers had been deleted (LOSS-6)](bug-late-batch-loses-labels.md)
- [A refused request overwrote the identifiers of its key's accepted job (LOSS-7)](bug-keyed-labels-overwritten.md)
- [Replacing the signing key detached ward results from their patients (LOSS-8)](bug-signing-key-loses-labels.md)
- [LOSS-9: a corrected `tenant create` kept the failed command's settings](bug-tenant-create-ignores-settings.md)
- [LOSS-10: `--retention 0100` was octal, and an empty value meant never](bug-octal-options.md)
- [A target added during a passphrase change stayed under the old passphrase (LOSS-11)](bug-protect-races-with-add-target.md)
- [LOSS-12: the override discarded writes that running nodes held](bug-override-omits-running-node.md)

### Wrong answers

- [An XGBoost model of a sparse matrix converted as a dense one without `samples`](bug-sparse-xgboost-without-samples.md)
- [WRONG-1: the zeros of a sparse matrix are missing to XGBoost, but were 0 to the circuit](bug-xgboost-sparse-zeros.md)
- [WRONG-2: a scaler before trees was converted in float64, although it computes in float32](bug-float32-scaler-before-trees.md)
- [WRONG-3: None was imputed, although the model had learned it as a category](bug-none-category-imputed.md)
- [Row labels scored in place of values](bug-mapping-keys-read-as-cells.md)
- [Subtotal rows counted as patients](bug-subtotal-rows.md)
- [Missing values scored as unknown categories](bug-missing-text-scored-as-unknown.md)
- [Accented categories scored as unknown](bug-undecodable-category.md)
- [WRONG-8: a deleted circuit version ran again once its name was reused](bug-deleted-circuit-version-runs.md)
- [WRONG-9: categories and markers that a model compares in float32 never matched](bug-float32-categories-and-markers.md)
- [WRONG-10: `convert_onnx(logits=True)` returned probabilities named `logit`](bug-onnx-logits-are-probabilities.md)
- [WRONG-11: raw scores were named `probability`, and one of two was lost](bug-onnx-scores-named-probability.md)
- [WRONG-12: the MELD example exceeded 40 and ignored dialysis](bug-meld-exceeds-40.md)
- [WRONG-13: the nightly pipeline omitted patients](bug-nightly-pipeline-omits-patients.md)
- [WRONG-14: the pages of a cluster's audit log skipped events](bug-audit-pages-skip-events.md)
- [WRONG-15: ONNX's integer `Cast` and `Div` did not truncate](bug-onnx-integer-truncation.md)
- [WRONG-16: `&=` and `|=` did not update aliases](bug-in-place-logical-operators.md)
- [WRONG-17: a withdrawn model ran again after a restore](bug-withdrawn-model-after-restore.md)
- [WRONG-18: LightGBM's linear leaves became constants](bug-lightgbm-linear-leaves.md)
- [WRONG-19: LightGBM rounds an integer array to float32, and the circuit did not](bug-lightgbm-integer-array.md)
- [WRONG-20: with `logits=True`, the conversion error was measured on probabilities](bug-logit-error-measured-on-probabilities.md)
- [`HER2+` read from `HER2-`](bug-column-with-another-sign.md)
- [A diagnosis code decided the decimal separator](bug-code-sets-decimal-separator.md)
- [`1.250` in a tab-separated file was read as 1.25](bug-thousands-in-tab-separated-file.md)
- [WRONG-24: snapping an input to its resolution was outside the error bound](bug-resolution-snap-error.md)
- [A flipped bit in a running task (WRONG-25)](bug-running-task-bit-flip.md)

### Security

- [A second host gave a withdrawn target a switch key from the new secret (SEC-1)](bug-withdrawn-target-returns.md)
- [SEC-2: a restore made a retired secret current again](bug-retired-generation-after-restore.md)
- [SEC-3: a gateway served revoked certificates during an unfinished restore](bug-gateway-during-restore.md)
- [SEC-4: after a restore, `tenant delete` reported success without deleting](bug-delete-tenant-after-restore.md) (**partly open**)
- [A restored home reported encrypted secrets while one was in the clear (SEC-5)](bug-restore-leaves-plain-secret.md)
- [SEC-6: a store that returned as the spare kept a deleted tenant's data](bug-spare-keeps-deleted-data.md)
- [SEC-7: a revoked certificate opened streams, and a waiting call got its result](bug-revoked-certificate-on-open-calls.md)
- [SEC-8: `tenant revoke --all` of 8,192 certificates revoked none, and stopped the shard](bug-revocation-of-many-certificates.md)
- [With a SEAL secret, each host added different noise to one result (SEC-9)](bug-seal-noise-differs.md)
- [SEC-10: renewing a `submit` certificate gave `admin`](bug-renewal-raises-role.md)
- [SEC-11: one tenant can exhaust a gateway](bug-tenant-exhausts-gateway.md)

### Hangs and outages

- [HANG-1: a brief port conflict left etcd down](bug-etcd-port-conflict.md)
- [HANG-2: adding a store group only postponed the outage of a full one](bug-full-home-group.md)
- [HANG-3: `tenant delete` freed nothing on full stores](bug-full-stores-block-tenant-deletion.md)
- [HANG-4: the generated keys did not run a registered circuit](bug-generated-keys-miss-a-batch-class.md)
- [HANG-5: a worker that could not keep or pass on values stalled a job](bug-lost-values-stall-job.md)
- [HANG-6: a pause of all workers failed a job as if four had crashed](bug-paused-workers-fail-jobs.md)
- [HANG-7: `keys generate` replaced a working subscription by a withdrawn version](bug-withdrawn-version-activated.md)
- [HANG-8: subscribing to a newer catalog version stopped running scorers](bug-scorer-after-subscription.md)
- [A task exceeded the default workspace budget (HANG-9)](bug-default-workspace-budget.md)
- [HANG-10: seed 337097 did not finish a tenant's deletion](bug-simulated-operator-misses-leader.md)
- [HANG-11: an overloaded coordinator loses over half of its throughput](bug-overload-lowers-throughput.md) (**partly open**)
- [HANG-12: a leader on a slow link is never replaced](bug-slow-leader-stays.md)
- [After a repaired cut, a leader on a slow link stayed for 10 minutes](bug-slow-leader-after-repaired-cut.md)
- [After a cut between two workers, a job stayed on a slow one beside an idle one](bug-slow-worker-after-repaired-cut.md)
- [A leader that was cut off from its only usable worker or gateway stayed](bug-leader-counts-unusable-peers.md)
- [A standby that could not lead hid a cut between two shards' leaders](bug-standby-hides-cut-between-leaders.md)
- [A coordinator without workers won election after election beside a slow one](bug-cut-off-coordinator-wins-elections.md)
- [A job that waited for a large worker made the lead alternate](bug-waiting-job-alternates-leaders.md) (**partly open**)
- [A standby that was too slow to start a term repeated its handover](bug-slow-standby-repeats-handover.md)
- [One job that fit no worker left the lead on a slow link](bug-oversized-job-leaves-slow-leader.md)
- [Refusals on `StreamJobs` starved a gateway](bug-streamed-refusals-starve-gateway.md)
- [A spare did not replace a metadata node that only the spare reached](bug-spare-ignores-cut-off-member.md)
- [Gaps in the handover for a large worker](bug-large-worker-handover-gaps.md) (**partly open**)
- [Jobs stayed on an impaired large worker beside idle smaller ones](bug-impaired-large-worker-keeps-jobs.md)
- [A write stayed in a slow store group if the other had just been slow](bug-slow-write-not-redirected.md)
- [An upload on a silently dropped connection blocks for 10 minutes](bug-dropped-connection-blocks-upload.md)
- [HANG-13, the remaining case: a flush of the index on a disk without a free byte](bug-index-flush-without-a-free-byte.md)
- [HANG-13: stores without a free byte stopped serving deletions and reads](bug-stores-without-a-free-byte.md)
- [HANG-14, the remaining case: a metadata disk from before a restore by 2e55e21](bug-old-metadata-log-at-upgrade.md)
- [HANG-14: one metadata disk from before a restore kept the cluster from restarting](bug-metadata-disk-of-another-history.md)

### Other promises

- [PROM-1: a restore charged tenants for results that did not exist](bug-result-quota-after-restore.md)
- [A restore charged for jobs that it had lost](bug-restore-counts-usage-twice.md)
- [A restore kept another `home.seed`, so one idempotency key made two jobs (PROM-2)](bug-restore-keeps-other-seed.md)
- [After a passphrase change, the key backup could be neither updated nor restored (PROM-3)](bug-restore-after-passphrase-change.md)
- [A job with a skipped record could not get its identifiers on another host (PROM-4)](bug-ward-skip-labels.md)
- [A corrupt key gave a succeeded job that could not be decrypted (PROM-5)](bug-corrupt-key-result.md)
- [PROM-6: a tenant without open jobs was refused once others had queued 8,320](bug-idle-tenant-refused.md)
- [PROM-7: refused and cancelled submissions held the job and input quotas](bug-refused-submissions-hold-quota.md)
- [Memory grew with the skipped records](bug-skipped-records-memory.md)
- [A category taken for a header](bug-category-taken-for-header.md)
- [PROM-10: listed models did not convert](bug-listed-models-do-not-convert.md)
- [PROM-11: after 1,024 publications the catalog took no model again](bug-catalog-version-limit.md)
- [PROM-12: an unchanged circuit was charged again after each deletion of another](bug-circuit-charged-again.md)
- [PROM-13: submissions got a permanent error while the only large worker restarted](bug-large-worker-restart.md)
- [PROM-14: a restore that was interrupted in its last step could not be repeated](bug-restore-interrupted-in-last-step.md)
- [`keys restore` did not replace a secret whose version field was corrupt (PROM-15)](bug-restore-refuses-corrupt-version.md)
- [PROM-16: a job just above the input quota got "upload token has expired"](bug-input-quota-error.md)
- [PROM-17: a withdrawn version ran if an earlier version had the same content](bug-withdrawn-version-runs.md)
- [PROM-18: preparing or discarding a generation gave no audit event](bug-prepared-keys-not-audited.md)
- [PROM-19: a complex value could not be divided](bug-complex-division-refused.md)
- [PROM-20: a final softmax was not rounded](bug-softmax-not-rounded.md)
- [Repeated column names in results](bug-repeated-result-columns.md)
- [PROM-22: the documents contradicted each other or the code](bug-contradictory-documents.md)

### Found later

- [A SEAL rotation could be neither repeated nor completed with its secret](bug-seal-rotation-not-repeatable.md)
- [A backup silently lacked the results of a shard that the leader did not know](bug-backup-omits-unknown-shard.md)
- [A backup verified without the keys of a prepared generation](bug-backup-without-prepared-keys.md)
- [A certificate of the retired authority kept working on its open connections](bug-retired-authority-keeps-connections.md)
- [A circuit file with CRLF or a byte order mark was another version in Python](bug-circuit-file-line-endings.md)
- [A circuit publishes more than `max_published_outputs`](bug-published-outputs-per-ring.md)
- [A clamp at a halfway limit was rounded without a proof](bug-clamp-at-halfway-limit.md)
- [A converted model refused a CSV file in decomposed Unicode](bug-decomposed-file-refused.md)
- [A correct SEAL key was refused as another secret's](bug-seal-correct-key-refused.md)
- [A cut between two shards' leaders leaves a moving tenant without service](bug-cut-between-shards-freezes-tenant.md)
- [A damaged index let a backup replace anything](bug-damaged-backup-index.md)
- [A delayed attempt of a change undid a later one](bug-delayed-circuit-change.md)
- [A deleted tenant's data stayed in set-aside directories, index files and workers' memory](bug-deleted-tenant-remains.md) (**partly open**)
- [A failing etcd and one old metadata disk lost confirmed writes](bug-suspect-metadata-log-omitted.md)
- [A first record without numbers was dropped](bug-first-text-record-dropped.md)
- [A forked child of a C++ program hung in the destructor of its `Client`](bug-forked-child-hangs-in-destructor.md)
- [A healthy metadata member stopped its etcd, and a leader on a slow link kept the lead](bug-healthy-metadata-member-stops.md)
- [A home could not open a shared backup under its own earlier passphrase](bug-backup-under-earlier-passphrase.md)
- [A key rotation held the input quota, and doubled the job quota](bug-quotas-during-rotation.md)
- [A killed restore left its private key on disk](bug-restore-identity-file.md)
- [A call failed at its fifth key rotation](bug-fifth-rotation-fails-call.md)
- [A leader whose disk hung blocked every key rotation](bug-hung-generation-log.md)
- [A read-only disk on the leading coordinator stopped every key rotation](bug-read-only-coordinator-blocks-rotation.md)
- [A replacement by a spare could lose an object to the next bad disk](bug-spare-promotion-loses-object.md)
- [A restore reinstated a lifted retention, and deleted the restored results](bug-restore-reverts-retention.md)
- [A restore reported success on disks that it had not restored](bug-restore-onto-used-disks.md)
- [A restore waited for a gateway that it had not started](bug-restore-waits-for-gateway.md)
- [A result that a filling group refused outlived its job, and made backups fail](bug-refused-result-remains.md)
- [A result that was read by job identifier dropped its skipped rows](bug-reread-result-drops-skipped-rows.md)
- [A scorer of a replaced circuit stopped at the next key rotation](bug-scorer-stops-after-rotation.md) (**partly open**)
- [A scorer refused a new SEAL secret for a second after its import](bug-scorer-refuses-new-seal-secret.md)
- [Assigning `AsyncClient.seal_secret` had no effect](bug-async-client-ignores-attributes.md)
- [A very long timeout failed at once](bug-long-timeout-overflows.md)
- [`run_many` raised a later batch's error before earlier results](bug-run-many-error-out-of-order.md)
- [A keyed submission of an existing job saved no row labels](bug-existing-job-lacks-labels.md)
- [Ctrl-C did not end a Python call that waited for the service](bug-interrupt-ignored-during-retries.md)
- [`Client.run_many` never called `progress`](bug-run-many-omits-progress.md)
- [`run_many` of a replaced circuit stopped at the next key rotation](bug-run-many-stops-after-rotation.md) (**partly open**)
- [`--input` refused a path that contains `=`](bug-input-path-with-equals-sign.md)
- [After `keys delete-target`, a job's other outputs could not be read](bug-deleted-target-hides-other-outputs.md) (**partly open**)
- [Python's `register_circuit` did not report that the name kept its previous version](bug-registration-hides-pending-version.md)
- [A SEAL import did not report skipped circuits](bug-seal-import-hides-skipped-circuits.md)
- [With `skip`, a batch without a valid record is refused](bug-skip-refuses-invalid-batch.md)
- [After an assignment to `job_id`, a result had another job's patients](bug-assigned-job-keeps-labels.md)
- [`TRUE` was an unknown category beside the category `True`](bug-respelled-boolean-category.md)
- [`keys restore` accepted the backup of another tenant](bug-key-backup-of-another-tenant.md)
- [An idempotency key refused equal records with other bits](bug-idempotency-key-compares-bits.md)
- [Python's `run` and `run_many` saved no row labels](bug-run-saves-no-labels.md)
- [A timeout of a NumPy type raised `TypeError`](bug-numpy-timeouts.md)
- [A `dict` of nullable columns with missing values was refused as `samples`](bug-nullable-samples-in-mapping.md)
- [Calls with a short timeout never got a plan](bug-short-timeouts-never-get-a-plan.md)
- [A circuit near its error limit stopped every key rotation](bug-circuit-blocks-key-rotation.md)
- [A slow passphrase command held every call beyond its timeout](bug-passphrase-command-ignores-timeout.md)
- [A heading or a note in a CSV file was imputed and scored](bug-heading-scored-as-record.md)
- [Trees for float32 samples scored a CSV file wrongly](bug-float32-trees-from-csv.md)
- [The dtype check accepted records that the model compares in another precision](bug-common-dtype-of-records.md)
- [A note in a column of categories was scored as a patient](bug-note-in-category-column.md)
- [A total that was saved with two decimals doubled a sum](bug-rounded-total-row.md)
- [A second host could make a stolen signing key or a retired SEAL secret current again](bug-retired-key-returns.md)
- [A second host replaced a SEAL generation without `--leave-seal`](bug-seal-replaced-without-leave-seal.md)
- [A stop request waited for the retry delay](bug-stop-token-waits-for-retry.md)
- [A store on a slow link never caught up](bug-slow-store-never-catches-up.md)
- [A store's catch-up started again after each timeout](bug-catch-up-restarts-after-timeout.md)
- [A store outage of three hours could fail a job before its timeout](bug-long-store-outage.md)
- [A tenant with too many records stayed frozen in its move](bug-large-tenant-stays-frozen.md)
- [A worker that reaches no store reports `serving`, and takes tasks](bug-worker-without-stores-takes-tasks.md)
- [After `circuit delete`, a repeated idempotency key gets `NOT_FOUND`](bug-idempotency-key-after-circuit-deletion.md)
- [After a loss of the cluster directory, the nodes refused their intact disks](bug-lost-cluster-directory.md)
- [After a restore of the cluster, a second host could import a retired SEAL secret](bug-restore-forgets-seal-fingerprints.md)
- [After a restore, a batch whose job had finished during the backup failed for good](bug-resubmission-after-restore.md)
- [After a spare had replaced metadata-0, `cluster init` could not create a new metadata cluster](bug-bootstrap-after-metadata-replacement.md)
- [After two lost store disks, a backup erased the only copy of a result](bug-backup-after-two-lost-disks.md)
- [After two store replacements, no backup could be restored](bug-restore-after-store-replacements.md)
- [An empty CSV cell was scored as a model's category `" "`](bug-empty-cell-read-as-blank-category.md)
- [An operator's failed command undid a later one](bug-abandoned-operator-command.md)
- [Close did not end the selection of keys](bug-close-waits-for-key-selection.md)
- [Concurrent commands lost revocations, and skipped a stage of a rotation](bug-concurrent-authority-commands.md)
- [Converted models: cells on which MOD-5 and MOD-10 disagree, and unchecked objectives](bug-converted-cells-and-objectives.md)
- [Decimal commas read as R's row names](bug-decimal-commas-read-as-row-names.md)
- [Jobs alternated between workers that were cut off from the stores](bug-workers-cut-from-stores.md)
- [Key generation ignored its timeout while it selected keys](bug-key-selection-ignores-timeout.md)
- [Local nodes kept the authority's passphrase in their environment](bug-passphrase-in-node-environment.md)
- [Misleading errors for a tenant with secrets both in SEAL and in its home](bug-seal-and-home-secrets.md)
- [Moving other tenants fails a tenant's upload](bug-moves-fail-other-uploads.md)
- [New inputs did not skip a slow store group](bug-slow-store-group.md)
- [No coordinator took over while etcd's leader was partly cut off](bug-no-takeover-behind-cut-etcd-leader.md) (**partly open**)
- [Nullable and sparse pandas columns failed as `samples`](bug-pandas-extension-samples.md)
- [Numeric codes scored as unknown categories](bug-numeric-code-scored-as-unknown.md)
- [One kill of all workers failed jobs as if each had crashed four](bug-killed-workers-fail-jobs.md)
- [Padded categories and column names of a model never matched a file](bug-padded-names-and-categories.md)
- [SEAL could not encode inputs at a plan's scale](bug-seal-refuses-plan-scale.md)
- [Spares that `cluster up` added to a running cluster replaced nothing](bug-spares-added-to-running-cluster.md)
- [The Debian package's documents linked to files that it lacked](bug-package-links.md)
- [The NEWS2 example had only the first SpO2 scale](bug-news2-lacks-scale-2.md)
- [A stopping coordinator used a destroyed I/O loop](bug-stream-outlives-io-loop.md)
- [The ciphertext parser accepted a folded selection beyond the first half](bug-folded-ciphertext-selection.md)
- [The fault check aborted when a compiler process ended during the search for secrets](bug-secret-search-of-ended-process.md)
- [After one lost and one old disk, a backup erased the only copy of results](bug-backup-after-lost-and-old-disk.md)
- [The backup of a full store group did not restore to disks of the same size](bug-restore-of-full-group.md)
- [A repeated restore, and a metadata recovery, confirmed results that one store had](bug-restore-on-one-store.md)
- [A refused write and one lost disk made every backup fail](bug-refused-write-blocks-backup.md)
- [On full stores, one read or deletion made every backup fail](bug-full-stores-block-backup.md)
- [A backup fails if full stores have refused more than 32 MiB](bug-backup-of-many-refused-objects.md) (**open**)
- [A metadata recovery took a refused job record for archived](bug-refused-record-counts-as-archived.md)
- [A refused write on a stopped store blocked listings, backups and the spare](bug-refused-write-and-stopped-store.md) (**partly open**)
- [A store served before it had recorded the end of its refill](bug-refill-recorded-late.md)
- [A hung compiler process blocked its plan](bug-hung-compiler-process.md)
- [After a loss of metadata, deleted jobs held the result quota](bug-result-quota-after-metadata-loss.md)
- [A restore charged a tenant for a job that was deleted during the backup](bug-restore-charges-deleted-job.md)
- [A tenant that a restore had lost got the default audit retention](bug-recreated-tenant-reverts-retention.md)
- [After a refused key upload, a backup did not restore to disks of the same sizes](bug-refused-keys-block-restore.md)
- [A second disk was lost during a catch-up, and a backup then erased the only copy of results](bug-second-disk-lost-during-catch-up.md)
- [Undoing a restore reinstated a lifted retention period](bug-undone-restore-reverts-retention.md)
- [A tenant that a restore had lost gave a withdrawn target a key to its new secret](bug-recreated-tenant-forgets-withdrawal.md)
- [The memory of `keylease run` grew with the row count (CLI-14)](bug-run-memory-grows.md)
- [The variance of a complex value was the mean of its squares](bug-complex-variance.md)
- [Three old metadata disks went unnoticed, and acknowledged results were deleted](bug-old-metadata-not-detected.md)
- [Two compared values had an absolute tie tolerance](bug-tie-tolerance-of-two-values.md)
- [Two slow stores failed a backup under load](bug-backup-beside-slow-stores.md)
- [Undoing a restore made a retired secret current again](bug-retired-generation-after-undone-restore.md)
- [Waiting for the cluster directory's lock ignored `--timeout`, and a restore took no lock](bug-directory-lock-timeout.md)
- [With an old copy of the cluster directory, revocations and deletions missed their target](bug-removals-from-old-directory.md)
- [With an old copy of the cluster directory, a revoked node certificate became valid again](bug-old-directory-unrevokes-node.md)
- [Concurrent tenant commands dropped a revocation that one of them had collected](bug-concurrent-revocation-merges.md)
- [With an old copy of the cluster directory, a rotation locked out later tenants](bug-rotation-omits-later-certificates.md)
- [After a total loss, a later tenant certificate could not be revoked](bug-restored-certificate-not-revocable.md)
- [After a total loss, a renewal gave a gateway a revoked serial number](bug-renewal-issues-revoked-serial.md)
- [After a restore, `tenant revoke` accepted another owner's serial number](bug-revoke-accepts-foreign-serial.md)
- [`tenant revoke --all` missed a certificate at an earlier bound](bug-revoke-all-below-earlier-bound.md)
- [A gateway kept the open calls of a certificate that only an epoch revoked](bug-epoch-leaves-calls-open.md)
- [A backup from an old cluster directory omitted the nodes' revocations](bug-backup-omits-node-revocations.md)
- [`revoke-node` failed for a node whose identity had been moved to its host](bug-revoke-node-without-identity.md)
- [An old cluster directory made a store group refuse its own disks](bug-old-directory-locks-out-store-group.md)
- [`tenant list` showed the certificates of a lost authority as valid](bug-lost-authority-certificates-listed.md)
- [A read-only authority directory blocked tenant certificates](bug-read-only-authority.md)
- [With an old cluster directory, `tenant create` gave a new home an existing tenant](bug-old-directory-creates-existing-tenant.md)
- [With a wrong clock, a backup after a restore erased a newer backup](bug-backup-order-from-clock.md)
- [A home deleted the row labels of a job that another host had merged or submitted](bug-merged-batch-loses-labels.md)
- [A job with skipped rows and no identifiers was refused with its own input in the other client](bug-skipped-rows-across-clients.md)
- [Saved labels of durations, periods and Arrow timestamps, or with a missing label, were not restored](bug-time-labels-not-restored.md)
- [An interrupted `keys activate` could not be repeated after its drain had ended](bug-activation-not-repeatable.md)
- [A comparison of `sum_records` was refused if the input could be negative](bug-signed-batch-sum-refused.md)
- [Several steps that the manual lists did not convert](bug-listed-steps-refused.md) (**partly open**)
- [A proxy whose credentials contain `@` was silently bypassed](bug-proxy-ignored-with-at-sign.md)
- [Models of older libraries lost their column names or refused missing values](bug-older-model-libraries.md)
- [The manual's key backups omitted the wards' signing key](bug-backup-procedure-omits-signing-key.md)
- [Column names ignored the case of ASCII letters only](bug-column-case-outside-ascii.md)
- [A restore that was interrupted while etcd was created could not be repeated](bug-interrupted-bootstrap.md)
- [The check for expired row labels delayed a job by up to 17 round trips](bug-label-expiry-delays-jobs.md)
- [A padded `TRUE`, and a numeric note below Booleans, were scored as unknown categories](bug-boolean-categories.md)
- [A compacted index file kept a deleted tenant's small objects](bug-compacted-file-keeps-deleted-tenant.md)
- [A slow standby that reaches more workers repeatedly stops all jobs](bug-slow-standby-with-more-workers.md)
- [After a renewal, `revoke-node` missed an earlier release's certificate that only its host had](bug-renewal-hides-unknown-serial.md)
- [`rotate-authority` never left `trusting` if a node's identity was only on its host](bug-rotation-stuck-without-identities.md)
- [With one full and one stopped store, a read blocked backups](bug-full-and-stopped-store-block-backup.md)
- [After a restore, an earlier release's older backup could not be replaced](bug-older-backup-refused-after-restore.md) (**partly open**)
- [A keyed `run_many` whose first batch was skipped does not find the jobs of a deleted circuit](bug-skipped-first-batch-blocks-resume.md) (**partly open**)
- [X26: an upload on a slow link is cancelled although it makes progress](bug-slow-link-upload-times-out.md)
- [`#NA`, `-nan` and other missing values were unknown categories](bug-further-missing-spellings.md)
- [`AsyncClient.run_many` ignored its timeout while its source waited](bug-run-many-waits-for-source.md)
- [`cluster configure` accepted IPv6 addresses, on which no node starts](bug-ipv6-topology.md)
- [`keys backup` and `keys verify` passed on a host that lacked the current secret](bug-backup-lacks-current-secret.md)

### Suspicions that were examined

- [A repeated write counted the one copy of its refused predecessor](bug-refused-write-counted-as-stored.md)
- [An upgrade after a power loss set a promoted spare's data aside](bug-upgrade-after-lost-cursors.md) (**partly open**)
- [A failed recovery from set-aside data was not retried](bug-set-aside-recovery-not-retried.md)
- [A flipped index bit at the upgrade set a store's data aside](bug-corrupt-index-at-upgrade.md)
- [Empty stores began a new history before the spare with the data had started](bug-late-spare-is-set-aside.md)
- [An archived job gave NOT_FOUND after only some disks were reverted](bug-listed-job-not-found.md)
- [After a restore, running clients and saved batches got `PLAN_MISMATCH`](bug-restore-loses-plans.md)
- [A restore reinstated a retention period that an earlier release had lifted](bug-restore-reverts-retention-after-upgrade.md)
- [A restore had changes without their audit events](bug-backup-omits-audit-events.md)
- [More than 4,096 waiting jobs delayed a client's other calls](bug-waiting-calls-block-stream.md)
- [Tasks that failed in a store outage bypass placement](bug-retries-bypass-placement.md) (**open**)
- [An idle tenant waits behind backlogs of very short jobs](bug-short-jobs-evade-fair-queueing.md) (**open**)
- [Undoing a restore keeps the data of a later store group](bug-undone-restore-keeps-later-group.md) (**open**)
- [`count_records` of a batch statistic was 1](bug-count-of-statistic.md)
- [The header `0` of one unnamed column was scored as a patient](bug-single-column-header-scored.md)
- [`--on-invalid skip` omitted every value with a thousands separator](bug-grouped-number-skipped.md)
- [A key rotation during a backup was reported as lost data](bug-backup-during-rotation.md)
- [An object that was deleted during its read was reported as corrupt](bug-deletion-during-read.md)
- [A backup during `tenant move` reported the tenant as lost](bug-moving-tenant-reported-lost.md)
- [An ONNX `LabelEncoder` with the key NaN differed from ONNX Runtime](bug-onnx-nan-key.md)
- [Calls that waited for a gateway's loop escaped its memory limit](bug-calls-wait-for-gateway-loop.md) (**partly open**)
- [A metadata node cannot restart while its peers are cut off from each other](bug-restart-beside-cut-metadata-link.md) (**open**)
- [An unfinished `run_many` keeps Python from exiting](bug-unfinished-run-many-blocks-exit.md) (**open**)
- [Restoring a newer backup joins a lost tenant and a later one of its name](bug-newer-backup-joins-two-tenants.md) (**open**)
- [Leads on backups and restores](leads-backup.md)
- [Leads on the examples and on tracing](leads-examples.md)
- [Leads on records that were not bugs](leads-records.md)
- [Suspected losses in the stores](leads-stores.md)

[prototypes/](prototypes) has experiments that are not part of the build.
