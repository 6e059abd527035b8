# SEAL could not encode inputs at a plan's scale

**Found by** an independent test of the clients.

**How it showed.** With keys from SEAL, `(x - 95) / 5` on [90, 100] registered, but `run` raised SEAL's "encoded values
are too large" once other circuits' keys had changed its plan.

**Cause.** A plan may fill the modulus q up to about 0.45 q, and Keylease's encoder accepts anything below q/2. SEAL's
encoder wants a spare bit beyond the sign, so it may refuse a coefficient above q/4.

**Fix.** If a slot times the scale exceeds q/4, `SealCipher` has SEAL encrypt zeros, and adds the plaintext from its own
encoder. The sum is a fresh encryption of the values with the same noise, so the error bound holds.

**Not chosen.** A wider margin in the compiler would cost a bit of precision or a limb, could refuse circuits that are
registered today, and would not repair stored plans. Asking SEAL for one more prime fails when the plan uses all.

**Cost.** One more encoding for such a ciphertext. Plans are unchanged.

**Test.** `test_inputs_at_the_end_of_their_range_are_encrypted`.
