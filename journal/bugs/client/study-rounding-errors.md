# Rounding changed a study's small variances and standard errors

## Symptom

An independent tester compared studies of the GBSG2 data (686 patients) with pandas and statsmodels, in wide ranges. These gave a result and no error:

| Study | Relative error |
|---|---|
| The variance of values near 10^-12 in the range 0 to 1, and of values near 10^-9 in 0 to 10^6 | 9%, and 100% |
| The variance of 1000 + age·10^-7 in 0 to 2000 | 3% |
| The mean of a single value, 50, in 0 to 10^29 | 100% |
| The standard errors of y = 2·age + noise of 10^-3 or 10^-5, with one range of 0 to 10^9 | 0.7%, and 100% |
| A linear and a logistic fit of two features that differ by 10^-3, in 0 to 10^9 | 2·10^-4, and 5·10^-4 |

## Causes

1. The exemption for a constant column accepted any absolute error below 10^-9, which depends on the column's unit. A single value was not checked.
2. The check covered each column's own variance. But a standard error depends on the variance that **remains** after the other columns are subtracted.

## Fix

A column counts as constant only if its variance is within the rounding error, and that error is below 10^-12 of its squared mean, or its sum is zero. Its variance is then exactly 0.

A total of products has an error of at most e_i·e_j, with e_i² = count·2^-80 + squares_i·2^-60. The first term is the words' resolution, and the second estimates the
summation of a block. So the quadratic form of a combination v has an error of at most (Σ|v_i|·e_i)². A fit is refused if that exceeds 10^-6 of the residual
sum of squares, or of a coefficient's variance.

An exact linear fit has right coefficients, so it is not refused. Its standard errors were 0 or rounding noise, with p-values of 0, and are now NaN.

The bound is conservative: features that differ by 0.1, in 0 to 10^9, had errors of 2·10^-7 and are now refused. Longley's data in 0 to 10^6 passes, within 2·10^-11 of statsmodels.

A wrong guess: in 0 to 120, the logistic fit of the correlated pair differed from statsmodels' by 1.3·10^-6. That error is statsmodels' own. Its fit of uncorrelated combinations agrees within 5·10^-10.

## Tests

`test_small_variances_that_rounding_would_change_are_refused` and `test_constant_columns_and_exact_or_correlated_fits_have_results` fail without the fix.
