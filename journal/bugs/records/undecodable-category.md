# Accented categories scored as unknown

WRONG-7. Found by an independent test of the client.

## Symptom

`männlich` in a Windows-1252 file, or with a decomposed accent, got the code of `unknown`, with exit code 0.

## Cause

Nothing validated UTF-8, and categories were compared as bytes.

## Fix

utf8proc validates each cell of a file, and the error names the row and column. In the libraries, a text that is not
UTF-8, or is unknown and contains U+FFFD, makes its record invalid. Categories and column names are compared in
normalization form C. `--labels` still accepts any bytes, because earlier jobs are bound to such identifiers.

## Cost

A new dependency, utf8proc. A file that is not UTF-8 is refused even if only ignored columns show it.

## Test

`TextColumnTest.OnlyUtf8IsReadAndInEitherNormalForm` and `python/tests/test_client_agreement.py`.
