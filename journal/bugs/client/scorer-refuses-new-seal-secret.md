# A scorer refused a new SEAL secret for a second after its import

**Found by** the regression test of [another scorer bug](scorer-stops-after-rotation.md).

**How it showed.** A program assigned a new `seal_secret`, imported its keys and called an existing scorer. The call raised
`KEY_MISMATCH` for generation 1, although generation 2 was acknowledged.

**Cause.** A submission uses a cached plan for up to 1 s, and relies on `STALE_GENERATION` from the service to learn of a
rotation. The client's check of the secret fails before anything is sent.

**Fix.** After `KEY_MISMATCH` or `MISSING_KEY`, `Submission::Encrypt` fetches the plan and tries once more. That also covers a
mapping from which the old generation was removed.

**Cost.** A call with a wrong or missing secret makes one more request before it fails.

**Test.** `test_scorer_uses_a_new_secret_directly_after_its_import` in `test_seal.py` fails without the fix.
