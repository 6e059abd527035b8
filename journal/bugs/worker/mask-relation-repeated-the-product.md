# The relation of a mask repeated the product's own multiplication

One of about 1,400 defective multipliers changed a stored result of a merged task that had passed its check. The run was not reproducible, because each draws new keys, and 3,000 trials of two other circuits found nothing.

A tensor product is checked by sum (a0 + a1)(b0 + b1) = sum (c0 + c1 + c2), whose operands differ from those of the product. For a mask the same code gave sum a b = sum c: the very multiplications
that the evaluator had made, in the same lanes. A defect that hit exactly one of them, and nothing else in the task, gave the same error on both sides about half of the time. Means had this gap too, but a merged task
has a mask for each member.

The relation is now sum (2 a) b = 2 sum c.

| | Before | After |
|---|---|---|
| `MaskDefectTest`, which aims a defect at each product of one limb | 72 missed | None |
| 2,000 rare defects on a short polynomial with 8 members | 3 wrong results, each of one member, which the client refused | None |
