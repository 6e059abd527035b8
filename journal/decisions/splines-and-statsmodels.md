# Splines and statsmodels

## Problem

A logistic regression on cubic splines is the usual clinical prediction model, and statisticians fit it with statsmodels. `SplineTransformer` was refused, and a
fitted `Logit` was called "not fitted".

## Splines

| Option | Verdict |
|---|---|
| Under encryption, as one function per column | Exact pieces become a polynomial of high degree per column, with its levels and keys. Not built |
| The client computes the whole additive term | It would hold the weights, and the workers would only add |
| The client computes the basis, as it encodes categories | Chosen. The model stays affine, and the client learns only the knots |

Each basis function is an element with `knots` and `polynomials`. The converter fits those to the transformer's own outputs inside each piece, so every option of
extrapolation is honoured by one code path, which patsy's `bs` and `cr` share. Quantile knots of a binary column repeat, and the basis then jumps at a value that most records have.
So the knots are moved to the column by the bisection that trees use, not by inverting the scaler.

On flchain, 9 features give 63 elements. 256 patients took 0.2 s with under 1 MB of keys, and erred by 0.0023 at `max_error` 0.01.

## statsmodels

An adapter gives the results one method of an estimator, so ranges, names and the comparison with the model are those of every other converter. A formula is converted
from patsy's design, term by term. An expression such as `I(age ** 2)` is evaluated by patsy on encrypted values. One that depends on the batch, such as `age - age.mean()`, then differs from the model, and
the comparison refuses it.

An offset or exposure is refused, because `predict` silently takes it as zero, and a circuit's records do not have it. Probit has no operation in the circuit language.
