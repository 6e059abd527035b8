# A record was below a threshold with its own double

**Found by** a tester of the fixes, after [F2 and F3](small-thresholds-taken-for-ties.md) were fixed. 0.5.0 was right.

**How it showed.** The records were counts times 0.1, and the threshold was their median, 37.300000000000004. `x >= threshold` was 0 for that very record.

**Cause.** The client rounds the record to its multiple, 37.3, and the threshold was taken as written.

**Fix.** No plan is right for both records: NumPy gives 0 for 37.3 and 1 for 373 * 0.1, and the workers get the same number. A tie would make `x >= nextafter(37.3, inf)` silently wrong, as in F3. So the circuit is refused,
with the threshold, the value and the advice to round, if a rounded threshold is within the client's rounding distance of a nonzero multiple, on the side that changes its result. That includes `x - median >= 0`.

**Test.** `Ties.AThresholdThatARecordMayEqualBeforeItIsRoundedIsRefused` failed before the fix. `Ties.AThresholdAtOrBesideAMultipleIsComparedAsWritten` now expects that refusal for exactly those thresholds.

**Cost.** `p >= 1 - 0.7` at a resolution of 0.01 is refused. 0.5.0 took it for 0.3, and the first fix silently changed that result.

**What remains.** Doubles hold the multiples of 1 or 0.5 exactly, so there, and in trees, a threshold stays as written: `age > nextafter(65, 0)` is the usual way to write "at least 65". A record that misses such a multiple
by a rounding error was still compared as the multiple, and is [now refused](remaining-ties.md).
