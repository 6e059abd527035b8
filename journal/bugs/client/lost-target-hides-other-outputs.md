# L3: one lost or corrupt target file made a job's other outputs unreadable

**Found by** an independent test of [the previous fix](deleted-target-hides-other-outputs.md).

**How it showed.** `MISSING_KEY` for a whole result, after a target's file was lost, corrupt, or deleted by an earlier release. The holder of one target
could not read its own output beside one under the generation's secret either. If all outputs were switched, deleting the last one's target made
`--labels` refuse the right labels.

**Cause.** Decryption went on only if a tombstone proved that the missing secret had been deleted on purpose, and a lost file leaves none. The labels
were bound under a single secret, that of the last output.

## Outputs

| Option | Verdict |
|---|---|
| Write a tombstone in more cases | A lost file has no identifier left to derive it from, and earlier deletions are past |
| An option that selects outputs | The default would still lose them |
| Decrypt what can be, and leave the rest empty | Tried before, and rejected because the cells were silently empty |
| The same, and report each such output with its reason | Chosen |

A secret that cannot be loaded, for any reason, or that is not the one the output was switched to, makes that output NaN and an entry of `unreadable_outputs`.
The command line prints it, and Python logs it. A Python warning would have been an exception under `-W error`, and so lost the result again.
Without any readable output, the first one's error is returned. Tombstones are gone, with the call that fetched them; stored ones are harmless withdrawals.

`run` and scorers still refuse to submit a job while a secret is missing: nothing is lost then, and a scorer deletes its job.

## Labels

| Option | Verdict |
|---|---|
| Always bind under the generation's secret | The holder of a target could no longer verify labels |
| One commitment per secret | A commitment covers the job identifier, which a merge or an idempotency key changes later, so the batch file would need every HMAC |
| Wrap a random label key under each secret | Merged batches compare their HMACs, which needs a deterministic key |
| Store the labels with the job, encrypted | It would remove about 500 lines, but labels would leave the hospital |
| Keep one commitment, and give each target the HMAC under a mask | Chosen |

The labels are bound as for a circuit without targets. For each target, `JobHeader.target_label_tags` has a skip tag and that HMAC, XORed with an HMAC of the tag's nonce and
the labels under the target's secret. Only the right secret and labels recover an HMAC that matches the commitment. The nonce differs between batches, so
equal labels stay unlinkable. The skip tag also shows whether this host has a key at all, so the refusal now tells wrong labels from a missing secret.

**Cost.** 66 bytes of the job's record per target, for up to 8 targets, and one more pass over the labels for each. Jobs without targets are unchanged.

**No fix is possible** for a stored job whose labels an earlier release bound under a target that is gone. Its outputs are readable with saved labels or `--no-labels`.

**Tests.** Four of the five in `python/tests/test_lost_secrets.py` fail without the fix; the fifth covers the refusal of a new job. Two tests of `test_key_files.py`
expected `MISSING_KEY` for a whole result, and now expect the report.
