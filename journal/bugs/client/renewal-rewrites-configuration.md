# F39: installing a certificate replaced a home's gateway addresses, and exposed its proxy password

**Found by** a tester of the clients.

**How it showed.** A home that named only a load balancer had the topology's addresses after a renewal, and its `client.json` changed from mode 0600 to 0644.

**Cause.** `certificate install` and `tenant issue-certificate` both rewrote the file, to refresh the addresses. Discovery has since made that unnecessary.

**Fix.** A renewal changes only `tls/`. Both write `client.json` only for a home that has none for this tenant.

**Test.** `test_a_renewal_changes_only_the_tls_directory`. Both cases fail with 0.5.0.

**Cost.** A home that was offline while every gateway got a new address needs an edit of `gateway_addresses`.
