# F7: rounding took a result out of its range

**Found by** a tester of the arithmetic.

**How it showed.** At `max_error` 0.01, an output with `output_ranges` [0.00001, 0.00004] was 0. A link that interpolates between 0.00004 and 0.99996 gave exactly 0 and 1.

**Cause.** For a range without a multiple of the rounding grid, the client rounded the range's center. An output with a link had no range.

**Fix.** Such a range keeps its own limits, to which the rounded value is clamped. A link gets the range of its steps, a sum of links the sum of theirs, and a median that of its values.
Clients of 0.5.0 apply the link's range too. A division by a count has no such range.

**Test.** `FinalStepsTest.RoundingKeepsAResultWithinItsRange`, which fails on 0.5.0.

**Cost.** A result in a range narrower than the grid is no multiple of the grid. Where a link's least value is just above 0, results are at least one step of the grid, which is at most 1% of `max_error`.
