# W1: a given range was not enforced, and R's integer NA was a number

**Found by** a data scientist's trial of the Python package from R.

**How it showed.** After `convert_sklearn(..., minimum=0, maximum=120)`, XGBoost scored an age of -2147483648, which is how reticulate
passes an integer `NA`. The patient got 0.15 instead of 0.72. A linear model refused the record.

**Cause.** A range existed only for the *elements* that are encrypted. A tree's element is a rank, so the converter never read the range.
Reading the converter for the same kind showed four more:

- an imputer's constant widened the element's range, so `fill_value=999` made every age up to 999 valid;
- a column that no tree splits on, or that a selector removes, was not read at all;
- an unknown numeric category had no range;
- an ONNX input of integers took fractions, and `uint8` took -64 to 320, the samples' range with its margin.

**Options.**

| Option | Verdict |
|---|---|
| Limits on each ranked element | Covers trees only, and each new encoding would need them again |
| Ranges from `samples` for trees too | A tree is exact on any number, so this would refuse valid patients that it scores today |
| A constraint on the *column*, checked before any element | Chosen: `column_constraints`, in `PreprocessRecord`, which all clients share |
| Reading -2^31 as a missing value | Right for R, but a guess for everyone else. It is refused with the remedy, as is -2^63 (`integer64`, `NaT`) |

A model's own categories and markers stay valid outside the range, because one number for all columns (`minimum=0`) is common beside a
marker such as -999. A `dict` of ranges may omit the features of trees, so a misspelled key would drop a range silently. It is refused if any column is left without one.

**Tests.** `python/tests/test_declared_inputs.py`, whose cases for ranges and missing integers failed before, except the linear model's range, and
`TextColumnTest.AColumnConstraintAppliesToARank`.
