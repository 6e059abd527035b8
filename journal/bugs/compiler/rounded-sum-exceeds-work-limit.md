# A rounded sum of 40 tables of counts exceeded the work limit

**Found by** a data scientist's trial of pooled counts.

**How it showed.** `np.round` of the sum of 40 inputs of 688 integers up to 100,000 was refused after 9.5 s. Without `np.round` it compiled.

**Cause.** To find the distance from a half-way point, the compiler listed the values of each term, 4 million per element, before it gave up and used their lattice.
The list only helps where a lattice has points that no value takes.

**Fix.** The lattice comes first. If it already proves nearly half of the resolution, which no list can improve, nothing is listed. The job takes 0.6 s and is exact.

**Test.** `test_a_rounded_sum_of_many_counts_compiles`, which failed before.
