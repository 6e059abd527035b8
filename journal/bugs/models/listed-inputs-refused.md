# F77: listed models were refused

**Found by** a tester of the converters.

| How it showed | Cause | Fix |
|---|---|---|
| Unsorted or many levels in a formula, and XGBoost on a Polars `Enum` or an Arrow dictionary | Generated records had new categorical dtypes, or texts | They have the samples' dtypes |
| statsmodels results after `remove_data` raised `AttributeError` | The converter read the training matrix for its width | It counts the parameters. Offsets and exposures are still refused |
| An imputer of `"?"` before an encoder, beside a column of codes | The marker counted as a text category of every column | It is an invalid cell in a column of numbers |

`remove_data` can also erase the column names of a model without a formula. The circuit then takes those of the samples, in their order.

**Cost.** None.

**Tests.** The last three of `test_record_forms.py` fail on 0.5.0.
