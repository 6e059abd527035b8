# A series without an input's column was scored with its other cells

**Found by** a tester of the clients.

**How it showed.** With the inputs `age` and `weight`, `pd.Series({"age": 40})` was scored with a weight of 40. A circuit for `glucose` scored `pd.Series({"sodium": 140})`.
From the same tester's reading: `{"dose": [5, 10]}` was one record of an input `dose` with the columns `dose` and `weight`.

**Cause.** A series that did not name the column of an input of length 1 was taken for that column, once for each input. A mapping's keys were taken for inputs whenever they could be.

**Fix.** A series is one record if several inputs share it, or if it has texts in its index and no name. A flat sequence under a key that names both an input and a column is refused.

**Cost.** A column with a text index needs its name, or its input's key in a mapping.

**Tests.** `test_series_without_a_column_of_the_circuit_is_refused` and `test_key_that_names_an_input_and_one_of_its_columns_is_refused` fail on 0.5.0.
