# Converted models: cells on which two documented rules disagree, and unchecked objectives

**Found by** independent tests of the Python client and the converters, as leads.

**How it showed.** The text `NA` and a padded category are unknown to scikit-learn, but missing or known to a circuit.
ONNX's `Imputer` with a marker leaves NaN for a tree, which the circuit imputed. `reg:logistic`, `binary:hinge`,
`sigmoid`, `reg_sqrt` and other options were refused only if the numeric check saw them. A categorical column and
`multi_output_tree` raised the library's errors. ONNX's `Max` of one or three inputs, and an open `Clip`, failed. A
forest behind an encoder accepted NaN that its samples lacked.

**Cause.** The converters accepted whatever they did not know to be wrong.

**Fix.** Text categories have `exact_text`, which refuses such a cell if the two readings differ. A marker is an
interval apart from `missing`, so NaN goes the model's way. Objectives, links, scikit-learn's options and ONNX's
attributes come from lists, and any other is refused by name. `auto_pad` with dilations is refused by name too. The
other cases convert.

**Cost.** A scikit-learn option of a later release is refused, unless it has its default, until it is added to the list.

**Tests.** `test_conversion_fidelity.py` and `test_onnx_semantics.py`. `test_conversion_differential.py` draws 192
pipelines, six of which also run encrypted; 1,500 seeds passed once. `test_cox_models.py` runs in an environment of its
own, because lifelines holds pandas below 3, and no longer skips.
