# A timeout of a NumPy type raised `TypeError`

**Found by** following a lead of an independent test.

**How it showed.** `Client(home, unavailable_timeout=np.int64(120))` raised `TypeError`.

**Cause.** `timedelta` takes no such number. A call's deadline was also computed in the precision of its timeout, such as float32.

**Fix.** Every timeout becomes a Python number first.

**Cost.** None.

**Test.** `test_timeout_may_be_a_numpy_number` in `test_client.py` fails without the fix.
