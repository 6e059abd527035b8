# K16: two roundings that had never been seen

**Found by** a review of the journal, from reading.

**A weighted median's half: reproduced with decimal weights, and fixed.** With the weights 0.3, 0.2 and 0.1, the first is exactly half of the total, but its rounding to 50 bits fell short, and the client took the next value.
A sum now reaches half if only the weights' rounding separates it. `FinalStepsTest.DecimalWeightsThatSumToHalfReachIt` failed before. It costs nothing.

**AdaBoost against scikit-learn: not reproduced.** Ten default ensembles with 100,000 random records each gave no difference, and no sum came closer to half than 3.4e-8 of the total, against about 1e-14 that would matter.
With weights that are set by hand, such as 0.1, 0.7 and 0.8, scikit-learn's own result depends on the order of its additions, which no function of noisy predictions can follow.

**A client with another `cosl`: not reproduced.** We preloaded a `cosl` and a `sinl` that are off by one unit for every argument but 0, and computed 6,156 masks at the 46 scales and capacities of the random circuits' merged plans.
Unrounded coefficients changed, and no rounded one below 2^63 did. The nearest was 8e-7 from a half. A change needs a coefficient within about 2^-53 of the scale from a half, and then alters a result by about one over the scale.
So it stays possible, at a calculated chance of about 2^-30 per mask where it would amount to 2^-20, and only between platforms whose roots differ.
