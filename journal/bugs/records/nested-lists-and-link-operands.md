# Nested lists of three axes were refused, and a link's operand was reported as an output

**Found by** a tester, who tried other cases of W4 and L3.

- `images.tolist()` for an input of shape (2, 3, 4) gave "has a value of type list", although the manual allows nested lists of the input's shape. The limit
  that ends the recursion for a list that contains itself was 3, from before inputs had shapes. It is now 8.
- With a lost secret, `unreadable_outputs` of a sum of sigmoids under `"link": "client"` also had `own (operand 2)`, which is no output of the result.
  An operand has the secret of its output, so it is now omitted.

**Tests.** `test_nested_lists_may_have_a_shape_of_three_axes` and `test_the_operands_of_a_link_are_no_unreadable_outputs` fail without the fixes.
