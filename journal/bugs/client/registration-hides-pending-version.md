# Python's `register_circuit` did not report that the name kept its previous version

**Found by** an independent test of the clients.

**How it showed.** A retrained model needed new keys. The call returned None, and `run` of the name gave the old model's scores.

**Cause.** Such a version waits for its keys, as promised, but only the command line said so.

**Fix.** The call returns False while the version is pending. That alone, the first fix, told existing scripts nothing, so it and
`subscribe_circuit` also issue a `PendingVersionWarning`. Its text has the digest, because Python shows a text only once per line.

The command line advised to "register this version first" right after its registration. `Client::GetPlan` now omits that for a pending
version, which leaves the advice to run `keys extend`.

**Rejected** without a prototype. Fetching the plan, as the command does, would make every registration wait for a compilation.

**Cost.** One more call per registration or subscription. A script that extends the keys next gets the warning too.

**Test.** `test_registration_reports_that_the_name_keeps_its_previous_version` in `test_client.py` fails without the fix, as do
`test_subscription_warns_that_the_name_keeps_its_previous_version` and `CircuitVersionsTest.APendingVersionNeedsKeysAndNoFurtherRegistration`.
