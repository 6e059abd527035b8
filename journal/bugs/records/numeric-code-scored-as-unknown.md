# Numeric codes scored as unknown categories

Found by an independent test of the clients.

## Symptom

A model had the categories `401.9`, `428.0` and `250.00`. On a frame from `pandas.read_csv`, which parses them as numbers,
43 of 60 outputs were wrong. So were those of a file in which pandas wrote the category `2` as `2.0`.

## Cause

A number was formatted in one way, and every text that was no category became unknown.

## Fix

A cell that is no category but has the numeric value of one is invalid, in every client. So is a number that has the value
of several categories. Matching by value would be a guess, since `038` and `38` can be different codes.

## Cost

An unknown code that is another spelling of a known one is refused. The circuit can list it as a category.

## Test

`test_a_number_that_may_be_a_category_is_not_unknown` and `python/tests/test_client_agreement.py`.

## Decimal commas, plus signs and thousands separators

Found by an independent test of the converters' and records' fixes. `1,5`, `+2` and `1.000` were unknown beside the
categories `1.5`, `2` and `1000`, because only the syntax of `from_chars` counted as a number. These spellings are now
invalid too, which is also the cost: an unknown category with such a spelling is refused. The test is
`TextColumnTest.AnotherSpellingOfACategorysNumberIsInvalid`.
