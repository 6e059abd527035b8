# A correct SEAL key was refused as another secret's

**Found by** an independent test of the clients.

**How it showed.** With primes of 60, 50, 50 and 25 bits, `import_seal_keys` gave `KEY_MISMATCH` for a correct rotation
key, although Keylease's own keys ran the circuit.

**Cause.** The key's test allowed an error of 0.01, whatever the noise of its key switch. That noise grows with the
ratio of a data prime to the special prime.

**Fix.** The tolerance also includes eight times the expected noise. A wrong key gives uniform coefficients, whose error
is far above that.

**Cost.** None.

**Test.** `test_key_check_allows_the_noise_of_a_small_special_prime` in `python/tests/test_seal.py` fails with the
package of 2e55e21. It also checks that another secret's key is still refused there.
