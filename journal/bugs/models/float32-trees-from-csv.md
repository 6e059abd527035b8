# Trees for float32 samples scored a CSV file wrongly

**Found by** an independent test of the clients.

**How it showed.** Histogram boosting on a float32 frame gave 75 of 2,000 wrong probabilities for that frame's CSV file, and LightGBM 4.

**Cause.** A cell was rounded to the samples' dtype only before arithmetic. These libraries compare doubles, and the decimal 27.3 can lie
on the other side of a threshold than its float32.

**Fix.** A cell is always rounded. Where that decides a comparison, Python requires float32, because the model would not round float64.

**Cost.** Such a circuit refuses float64 records and lists of Python numbers. The model must be converted again.

**Test.** `test_trees_that_compare_doubles_round_the_decimals_of_float32_samples` fails without the fix.
