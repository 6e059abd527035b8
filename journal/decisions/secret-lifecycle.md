# Which secrets may become a generation

## Problem

Four sequences were reproduced on 0.3.0:

| Sequence | Result |
|---|---|
| `secrets/` is kept for a new cluster, then `keys generate` | Any idle file of the right generation number counted as an interrupted upload, so a retired secret was installed again. The same SEAL secret was also accepted as a new generation |
| An operator allows insecure parameters | A tenant's custom set of 480 bits at N = 4096 was accepted with no sign |
| `keys generate --immediate` with a `switch_key` circuit | The new secret was switched to the old target, whose holder can recover it. Deleting the target's file made the command fail |
| `keys generate` on a SEAL tenant | The secret moved to a plain file, and the SEAL clients failed |

## Resuming

| Option | Outcome |
|---|---|
| Ask the service whether the upload is open | Rejected: a restored metadata directory can show an upload that was later committed and retired |
| A pending flag inside the secret file | Rejected: secret files never change, and a backup of `secrets/` taken during the upload would keep the flag |
| A marker removed after the acknowledgment | Rejected: a client killed during the commit leaves a marker on a live secret |
| A marker outside `secrets/`, removed before the commit is sent | Chosen. A commit that never arrives costs one more upload |

A SEAL secret is recognized by decrypting the fingerprints in the home. Deriving its identifier from
the secret would let the service refuse it for every host, but that needs the decryption of a chosen
ciphertext, which puts the secret into this program's memory. So a home that lacks the fingerprint
cannot recognize the secret.

## Consent to insecure parameters

A flag on every command would break each test program that uses `model-N`, whose only meaning is
"insecure scale model". So that name is the consent, and custom sets need an option.

## Targets

Skipping switch keys only in the immediate command would let the next `keys extend`, for any
circuit, add them again. So the withdrawal is a marker beside the target's file. The file stays, because
stored results need it.

## Tests

`tests/cluster/secret_lifecycle_test.cc` has one case per sequence. They were written with the fixes
and use the new options, so they were not run against 0.3.0.

## Rules in 0.5.0

The tenant's record in the cluster lists the withdrawn and deleted targets and the replaced signing keys, so no host
can use one again. The host that withdrew one remembers it too, and its next `keys generate` or `keys extend` adds it
to a record that lacks it. A target is newer than an `--immediate` only if its host had seen that generation when it
created the target. If in doubt, run `keys status` first.

A scorer or `run_many` call leases its circuit version, for up to a minute beyond its end. A rotation includes the keys of up to eight leased versions that are no longer
registered. It omits them with `--immediate` or `--steps`, if they exceed the key quota or include a switch key, and for up to 10 s after a coordinator's failover.
A client with the role `admin` then adds the keys itself, except switch keys. Any other gets `MISSING_KEY`: create the scorer again, or repeat the call.
