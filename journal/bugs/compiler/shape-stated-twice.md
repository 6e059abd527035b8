# F6: a small batch's plan stated the input's shape twice

**Found by** a tester of the arithmetic.

**How it showed.** A logistic model on the shape [4, 8] had the shape [4, 8, 4, 8] in its plans for 5 and 60 records. `get_result(inputs=...)` then refused the job's own records.

**Cause.** The layout with repeated inputs describes an input a second time, and `DescribeInputColumns` appended. The resolution had the same bug before, and was fixed by clearing that one field.

**Fix.** `DescribeInputColumns` replaces every field that it sets.

**Test.** `PlanInputs.HaveOneDescriptionInEveryBatchClass`, which fails on 0.5.0.

**Cost.** None. A job that 0.5.0 accepted keeps its plan; its records are accepted in flat form.
