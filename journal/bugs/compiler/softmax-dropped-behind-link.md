# F1: a final softmax after a link function was never applied

**Found by** a tester of the arithmetic, with random circuits on a real cluster.

**How it showed.** With `"link": "client"`, `softmax(tanh(x))` returned half of `tanh(x)`, 540 times the bound away. The same held after `sigmoid`, `exp`,
`interpolate` and another `softmax`, and so for converted networks that end that way. Every check of the client passed.

**Cause.** The client's softmax was a flag on a node that multiplies by 0.5. The search for a link took that node for an affine step, and replaced it by a node
without the flag. The known answers came from the rewritten circuit, and agreed.

**Fix.** The flag is gone from the nodes, and from the three rewrites that had to copy it. `FinalSteps` removes the softmax, records it per output as it does links,
and writes it into the finished plan. Such an output takes no link. The [comparison with the written circuit](../../decisions/plan-comparison.md) catches the kind.

**Test.** `FinalStepsTest.TheClientAppliesASoftmaxThatFollowsALinkFunction`, which fails on 0.5.0.

**Cost.** The function before the softmax now runs on the workers, so these circuits take more limbs and may need `keys extend`.
