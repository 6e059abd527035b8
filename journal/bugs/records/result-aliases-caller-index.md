# F14: a result showed its scores under the identifiers of a later batch

**Found by** a tester of the clients.

**How it showed.** A program read three batches into one array of identifiers. `to_frame()` gave 8 of 12 scores the identifiers of the last batch.

**Cause.** A job, a batch and a result kept the frame's index, which shares the caller's memory. Only `run_many` copied it.

**Fix.** Both ways by which labels enter, `convert_inputs` and `convert_index`, copy them. `Index.copy(deep=True)` was not enough: it keeps Arrow's buffers and a categorical's categories, and both can be views
of a NumPy array. Those indexes go through `pickle`.

**Test.** `test_caller_memory.py` changes the arrays after every kind of call, for five kinds of index. Four kinds fail with 0.5.0.

**Cost.** One copy of the labels per call.
