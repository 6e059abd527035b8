# A flipped bit in a cached plaintext's header outlived its task

**Found by** the author of [segment-checks](../../decisions/segment-checks.md), with `inject_faults --segments`. At ring degree 256, headers are a visible share of the heap. Of 4,900 flips, 8 gave an error other than `DATA_LOSS`.
The seven whose messages were printed all came from a plaintext's scale, basis or limb size.

**How it showed.** The task failed with `INVALID_ARGUMENT`, as in "cannot add values of scale 207672512599680.56 and scale 207672512599712.56". That fails the job, and so did every later task of the plan on that worker. A flip of
`is_symmetric` was worse: both runs read the limbs in the wrong order, agreed, and stored a wrong result, which only the client's interval check refused.

**Cause.** A plaintext's checksum covers its residues only. The error recurred in the confirming run, so it looked like a bad input.

**Fix.** A cached constant has a hash of its scale, form, basis and limb size, which both encodings must give, and which each use verifies. A mismatch is a detected fault, and the constant is encoded again.

**Test.** `CorruptionTest.AChangedScaleOrFormOfAPlaintextFailsOneTask`. Without the fix it failed in both of the ways above.

**Cost.** One hash of five words per use of a constant. No format changes.
