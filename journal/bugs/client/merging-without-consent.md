# K9: a program that packed slots itself could change the jobs that merged with its own

**Found by** a review of merging, and first documented as an exception to P1.

**How it showed.** An input that filled other jobs' slots changed their results in 120 of 120 trials. Any holder of the certificate could set `allows_merging`, and the library set it for every batch that it
submitted, also for one from a home with `merge_jobs` false.

**Fix.** The encryptor consents, not the submitter. `JobHeader.merge_token` is an HMAC under `home.seed`, and only the library's encryptor sets it. The gateway derives the merge key from the certificate and the token, and
clears the token, so no record shows it. Inputs that were encrypted with different tokens and then joined have none.

The key is no longer part of an admission's identity. Submissions with different keys share the admission, and the job then runs alone, since its input may be that of either.

| Scope of the token | Outcome |
|---|---|
| A process | The commands of a hospital's scripts would never merge |
| The certificate's private key | The other program has that too |
| The generation's secret | Wards have none, and the service would see a value derived from the secret |
| `home.seed` | Built. Hosts that share a backup share it. A ward without one uses its label key, and any other home a random token per client |

A program that copies the token from the home's seed or from one of its batch files has the encryptor's trust, as one that holds the secret key does.

My first version created a missing seed. A tester of the fix ran one `encrypt` as root in a service account's ward, which then could not read the seed for its idempotency keys.

**Tests.** `test_a_submitter_cannot_merge_the_batches_of_a_client_that_forbids_it` and `test_one_certificate_merges_only_the_jobs_of_one_home_seed` fail with 0.5.0. `OnlyTheCertificateAndTheTokenDecideWhichJobsMayMerge`
and `AJobRunsAloneIfSubmissionsWithOtherMergeKeysShareItsAdmission` cover the gateway and the shard.

**Cost.** Jobs that a client of 0.5.0 has encrypted run alone, at the cost per job of an unmerged one, until the hospital upgrades. So do its saved batches. A ward's jobs no longer merge with the tenant's own.
During a rolling upgrade, a gateway of 0.5.0 still merges by certificate, and keeps the token in the job's record. A header grows by 19 bytes.
