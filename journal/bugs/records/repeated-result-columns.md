# Repeated column names in results

PROM-21. Found by a test of 0.3.0, and again by an independent test of this release.

## Symptom

The outputs `y`, of length 2, and `y_0` gave the columns `y_0`, `y_1`, `y_0` in Python and C++.

## Cause

Only the command line's CSV writer made names distinct.

## Fix

All three clients call `MakeDistinctNames`. A suffix never takes the name of a later column.

## Cost

The second such column is now `y_0.1`.

## Test

`python/tests/test_client_agreement.py` checks the columns of every result.
