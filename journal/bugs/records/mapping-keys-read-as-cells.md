# Row labels scored in place of values

WRONG-4, WRONG-21. Found by an independent test of the Python connectors.

## Symptom

`frame.to_dict()` maps each column to `{row label: value}`. With `on_invalid="skip"` or a text column, the labels were
scored: 0, 3, 6 for 60, 72, 84. Likewise the cell `b"F"` of a single record became the number 70, and a list of masked
rows lost its masks.

The same test suspected that a named Polars `Series`, or a square list of Polars or Arrow columns, is read as records.
Both were reproduced.

## Cause

`convert_numbers` accepts a list of types, but the cell-by-cell path behind it called `list()` on any iterable and
`np.array(dtype=object)` on any rows. Text columns always took that path, and `skip` took it after every refusal.

## Fix

`list_cells` and `open_matrix` accept a list of container types too, and refuse the others with or without `skip`. Bytes
are one invalid cell. Each row is converted with its mask. The items of a list of rows must be lists, tuples or NumPy
arrays, and a named Polars `Series` or an Arrow `ChunkedArray` is never one record.

## Cost

Programs that passed such containers get an error. A list of NumPy columns still reads as rows: nothing tells them apart.

## Test

`python/tests/test_record_containers.py`.
