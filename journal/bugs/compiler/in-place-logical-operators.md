# WRONG-16: `&=` and `|=` did not update aliases

**Found by** an independent test of the Python client.

**How it showed.** A function that narrowed its argument with `mask &= ...` left the caller's mask unchanged, so an
alarm count was 2 where NumPy gives 0.

**Cause.** `Value` had no `__iand__` or `__ior__`, so Python rebound the name instead.

**Fix.** Both go through `_assign`, so every binary operator of `Value` now has its in-place form. The opposite mistake
was in `np.clip` without bounds, which returned its argument where NumPy returns a copy.

**Cost.** Both operators raise `TypeError` while a slice shares the vector, as `+=` does.

**Tests.** `test_in_place_logical_operator_reaches_aliases_but_not_scalars`,
`test_in_place_logical_operator_on_a_slice_is_refused` and `test_clip_without_bounds_is_no_alias`.
