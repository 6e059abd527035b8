# HANG-4: the generated keys did not run a registered circuit

**Found by** an independent test of the compiler, in 1 of about 3,800 random circuits.

**How it showed.** `keys generate` and `keys extend` succeeded, but every job of a `tanh` circuit for wards failed with
`MISSING_KEY`.

**Cause.** `SelectKeys` gave a batch class no keys if the plan of another class was fast enough for it. It never checked
that the compiler finds that plan for this class.

**Fix.** It ends by compiling every class of every circuit with the selected keys. A class that lacks a key gets those
of its unrestricted plan, and the check starts again. This covers fixed parameter sets too. `keys extend` repairs a
generation that has the fault.

**Cost.** Key selection compiles each circuit at least once more, and such a circuit gets more keys.

**Test.** `SelectKeys.ServesTheBatchClassesThatGetNoKeysOfTheirOwn`.
