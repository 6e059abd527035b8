# `bench replay` called right results wrong (W10)

## How it showed

A tester replayed a converted boosting model. The driver reported its jobs as wrong by 0.8, while the Python client's results matched the
library. NEWS2 aborted the replay with `INVALID_INPUT`.

## Cause

The driver was wrong, and the service right. The driver drew each *element* uniformly from its range, and passed the numbers to the client as a
*record*. The client preprocessed them, for a tree model into ranks, and the reference evaluated the circuit on the numbers themselves. The
driver also ignored `resolution`, and used the count of elements as the count of columns, which differs for a one-hot encoding.

## Fix

`DrawRecords` draws raw records: categories, thresholds and the doubles just above them, missing values, and multiples of the resolution. The client's own
`PreprocessRecord` decides what is valid, and a refused column is drawn again. So a rule that the client gains later needs no copy in the driver. The
reference takes the preprocessed elements, as `run --check` does.

Encrypting elements directly would have been shorter, but it would measure no preprocessing, and could combine elements that no record gives.

A column without preprocessing or resolution takes the same random numbers as before, so the scenarios' batches are unchanged.

## Test

`CommandTest.BenchReplayVerifiesCircuitsWithPreprocessingOrResolution` replays a ranking, a resolution, and a one-hot encoding beside an unused column and a
column with two ranges. With the programs of b65e0cf8, the first was reported wrong and the others aborted.

## Splines and constraints

A tester found that the driver still aborted on a model with `bs(age, df=5)`. It drew the age from the range of a basis function, 0 to 1. So a later
rule did need a line in the driver. It aborted as well if no threshold of a column met its constraint, as 40.5 does not for integers. It now draws a spline's
column between its knots, and moves every number into its column's constraint. The test has both cases, which fail without that.
