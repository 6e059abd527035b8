# A clamp at a halfway limit was rounded without a proof

A regression of the exact `round`. Found by an independent test of the converters' and records' fixes.

**How it showed.** `np.round(np.minimum(score, 28.35), 1)` gave 28.3 for every capped patient, where NumPy gives 28.4.

**Cause.** When the compiler moved a final clamp to the client, it rounded the limit as it stood.

**Fix.** A clamp moves only if its limit rounds alike when scaled by 1 - 1e-14 and by 1 + 1e-14, after the outer clamps.
Otherwise it stays in the circuit, whose rounding needs the usual proof.

**Cost.** Such a circuit is refused, as it was before clamps could move.

**Test.** `Resolution.AClampAtAHalfwayLimitIsRefused`.
