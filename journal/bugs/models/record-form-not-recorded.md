# F11, F13: a circuit accepted records that its model reads otherwise

**Found by** a tester of the converters (F11), and one who followed the testers' leads (F13).

| How it showed | The circuit now |
|---|---|
| F11: XGBoost and LightGBM read a categorical column by label and an array by code. 75 of 80 results were wrong | Requires a categorical column, if the samples had one of numbers |
| The reverse, also for a model without categories: they read the codes of a categorical column | Refuses a categorical column that the samples did not have |
| F13: `SimpleImputer(strategy="most_frequent")` truncates its fill value 1.5 on integer records | Refuses each dtype that holds the marker but not the fill values |
| LightGBM rounds an array of integers beyond 2^24, but not a frame | Requires or refuses such an array |
| A step before XGBoost turns sparse columns into a sparse matrix, whose zeros are missing | Refuses sparse columns that the samples did not have |

The last row came from running 18 models on 23 containers and dtypes.

**Cause.** The converter chose a reading by the samples, and the circuit recorded only their floating-point precision.

**Fix.** A step calls `restrict_form`, which adds an entry to `dtype_groups`, and `_record_forms.py` checks it. Mappings and CSV files, which no model takes, hold labels.

| Where to store the rule | Verdict |
|---|---|
| A new field | Gateways of 0.5.0 refuse the circuit during a rolling upgrade, and its clients ignore the rule |
| **A `dtype` such as `float64 in categorical columns`** | Chosen. Every program of 0.5.0 parses and stores it |

**Cost.** A Python client of 0.5.0 refuses all records for a circuit with such a rule, which most newly converted XGBoost and LightGBM models have. Stored circuits lack the rule, and must be converted again.

**Tests.** `test_record_forms.py` gives each model 14 forms of seeded records. 11 of its boosting cases, 2 imputers and the 3 cases of large integers fail on 0.5.0.

## Narrow dtypes

A model for float64 that got float16 records scaled them in float16. On 8-bit integers, `np.square` and a formula's `I(x ** 2)` overflow, and `np.log1p` gives float16. The circuit returned the result for the same numbers in
float64, which differed by 0.0004 to 1.6.

**Fix.** The converter excludes float16 if its rounding analysis finds a step that keeps the records' dtype. It calls each function of raw columns on every integer dtype, within the columns' ranges, and excludes those on which
the result changes. A column always keeps the dtype of its samples.

| Where to store the rule | Verdict |
|---|---|
| In `dtype_groups`, like the others | Nearly every pipeline has a scaler, so clients of 0.5.0 could run none, also from the catalog |
| Nowhere: refuse float16 for every converted model | Not built. It would refuse the right results of linear models, trees and networks |
| **In the circuit's `dtype_groups`, but in another field of the plan** | Chosen. Gateways of 0.5.0 parse it, and its clients ignore the new field |

**Cost.** A pipeline with a scaler gets another digest and a `preprocessing` when it is converted again. One narrow column is refused even where the step would widen it to the others' dtype. A Python client of 0.5.0 still
refuses all records where it reads the circuit's own file, or a plan from a gateway of 0.5.0.

**Test.** `test_narrow_dtypes.py` gives 13 models nine dtypes, and requires the harmless ones to be accepted.

### Functions after another step

A tester of that fix found three more cases.

| How it showed | Cause | Now |
|---|---|---|
| `np.abs` and then `np.square` on int8 gave 5.43, and the model 4.10 | Only functions of raw columns were called | `note_transform` calls the composition |
| A regression: a median imputer and then `np.log1p` refused an int8 column | That imputer returns float64 | Its features clear `keeps_integers` |
| `I(a ** 2)` with int16 samples up to 159 overflows at 190, which is in range | The samples' dtype is always accepted | Open. Excluding it would refuse the samples themselves, so it needs a limit per dtype |

The models `two_functions` and `imputed_log1p` of the test failed before. `test_known_conversion_issues.py` has the expected failure for the third.
