# LOSS-9: a corrected `tenant create` kept the failed command's settings

**Found by** an independent test of tenancy.

**How it showed.** `tenant create --retention 7` failed for its signing request. The corrected command, with
`--retention 604800`, exited with 0, and results were deleted after 7 s.

**Cause.** The command commits the record first, and the creation of an existing tenant ignored its settings.

**Fix.** Before it issues the certificate, the command applies its settings with an update. A tenant without any
certificate, circuit or key gets exactly those and the defaults, so an option that the second command omits does not
remain. For any other tenant, the given settings change and the others stay, but
[no retention period shrinks](recreated-tenant-reverts-retention.md).

**Rejected.** Validating the request first leaves every other way to fail, such as a missing passphrase or a home that
cannot be written.

**Cost.** One more call per creation, and the field `UpdateTenantRequest.reset_settings`.

**Tests.** `TenantCreationTest.AFailedCommandLeavesNoSettingBehind` and
`ARepeatedCommandAppliesItsSettingsAndKeepsTheOthers`.

## A failed repetition changed the settings of a tenant in use

**Found by** an independent test of the tenancy's and worker's fixes.

**How it showed.** For a tenant with a result, `tenant create --retention 7` failed for its signing request, and the
result was deleted.

**Cause.** The first fix applied the settings before it wrote the home.

**Fix.** For a tenant with a certificate, a circuit or a key, the settings change last. If that step fails, the home has
a valid new certificate and the command can be repeated.

**Test.** `TenantCreationTest.AFailedRepetitionChangesNoSetting`.
