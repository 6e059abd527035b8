# PROM-20: a final softmax was not rounded

**Found by** an independent test of the compiler.

**How it showed.** Four classes gave 0.24943555314066407, where two gave 0.73106.

**Cause.** The client rounded the logits, and computed the softmax afterwards.

**Fix.** It adds the noise to the logits, and rounds the probabilities instead. A probability errs by no more than the
halved logits do, so the half step that the plan already charges covers it. Stored plans therefore need no change.

**Cost.** The probabilities sum to 1 only within their rounding, as those of two or three classes do within their bound.

**Test.** `ResultDecryptorTest.AppliesAFinalSoftmaxOfManyClasses`, which now checks the grid.
