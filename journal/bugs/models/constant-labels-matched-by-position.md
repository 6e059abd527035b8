# F8, F9: labelled constants were matched by position

**Found by** a tester of the converters.

| ID | How it showed | Cause |
|---|---|---|
| F8 | `x[columns] @ np.where(x["female"], female_weights, male_weights)` gave a risk of 0.993 for 0.037 | A constant gave its order of labels to a value, and two values were combined by position if either was a selection |
| F9 | `np.where(x > limits, series, [0, 1, 5])` gave numbers that are in neither operand | The two constants were subtracted in the order of the labels, and the array was then added in that of the columns |

**Fix.** A value records what determined the order of its names (`NameOrder`). `align_operands` orders the operands of every element-wise function, all at once and
before any arithmetic. Names from a constant's labels are matched as the constant would be, or refused. The arithmetic itself sees no labels.

The same mistake elsewhere: `np.clip` and `np.select` with several constants; two inputs whose columns differ in order and letter case; and two selections by name
in different orders, which pandas would align. The last two are refused. So is `np.where` of a labelled constant and an array if no column order decides between them.

**Cost.** `h[1:] - h[:-1]` is refused if `h` has a data frame's labels, as pandas would give NaN. The circuits of the six traced examples have the digests of 0.5.0.

**Tests.** `test_tracing_differential.py` runs 500 seeded random formulas on series, with pandas and through the tracer. It and the two examples above fail on 0.5.0.
A search with 3,000 found no difference. `np.where` and `np.clip` ignore labels in NumPy, and pandas sorts the union of two orders, so the test's
reference applies the manual's rule to element-wise operations.
