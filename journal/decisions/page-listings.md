# A backup's page has a listing from which it can be rebuilt

**Problem.** A page holds up to 1,000 objects of at most 16 KiB, and is named by its digest. After [one flipped bit](../bugs/backup/damage-is-missed-and-stays.md), the cluster usually has every object of the page.
But the next backup divides them into other pages, and nothing else says which objects the damaged one had, or in which order.

**Decision.** `.listings/` has each page without the contents of jobs, results and other objects that the stores keep under one name. It does have record copies and audit blocks, because the stores replace those within seconds.
After damage was found, the next backup takes each content from the damaged file, at the offset that the listing gives, or from its own snapshot. The page is written only if it has its digest again, so a wrong listing harms nothing.
Without a listing, as for a page that 0.5.0 wrote and no later snapshot shared, the damaged page serves as its own if it still parses.

| Option | Objection |
|---|---|
| Parse the damaged page, and nothing else | It repairs only damage to a content: not to a name, and no truncated or missing file. It remains as the fallback |
| Write every page twice | Bedside results are inside pages, so it doubles most backups |
| Point the earlier snapshot at the new pages | It would no longer be the state of its time |
| Put the listings into the index | Every snapshot would repeat an entry for each job |
| Let the expiry continue beside a damaged snapshot | It could remove the last intact one. [That was a bug](../bugs/backup/expiry-keeps-damaged-snapshot.md) |

Only the chosen design was built.

**Cost.** One more synchronized file per page, with a name, a size and a digest per object, and a second copy of the audit log. No snapshot needs a listing, and 0.5.0 ignores the hidden directory.
Its expiry leaves the listings, with their job identifiers, record copies and audit events, until one of this release removes them.
