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

[prototypes/](prototypes) has experiments that are not part of the build.
