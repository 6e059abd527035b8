# SEC-10: renewing a `submit` certificate gave `admin`

**Found by** a comparison of the documents with the promises, and seen by an independent test of tenancy.

**How it showed.** On the programs of 2e55e21, a ward's home with a `submit` certificate was refused `audit list`. After
`tenant issue-certificate` into that home, without `--role`, it had an `admin` certificate and read the log.

**Cause.** `--role` defaulted to `admin`. A repeated `tenant create` always issued that role too.

**Fix.** Without `--role`, both commands keep the role of the certificate in the home. A new home or a signing request
does not tell which certificate is renewed. It gets `admin` only if the tenant has never had a `submit` certificate,
and otherwise the command asks for `--role`. The tenant's record remembers that too, for a cluster directory that has
returned from a backup.

**Rejected.** The role of the certificate in a reply directory proves nothing, because operators reuse that directory.

**Cost.** Scripts need `--role admin` in the case above. The field `TenantRecord.has_submit_certificate` is new.

**Tests.** `TenantCreationTest.ARenewalKeepsTheRoleUnlessTheOperatorNamesAnother` and
`ARenewalOfAnUnknownRoleNeedsTheOption`.
`CertificateCommandTest.ATenantKeepsItsPrivateKey` relied on the bug, and now passes `--role admin`.
