# Two shards admit jobs for the same free space (the rest of K26)

**Found by** a tester of [K26's fix](backlog-fills-stores.md).

**How it showed.** The stores had 380 MB left, and tenants of two shards each submitted a job of 231 MB. Without any fault, both were accepted and both failed with `DISK_FULL`.

**Cause.** `CheckStoreSpace` multiplied only the earlier reservations by the number of shards. The new job counted once, so each shard admitted a job of up to all the free space.

**Fix.** What all shards can admit is at most the free space. A shard reserves up to an equal share without a message. For a larger job it first sends a claim to the other shards, which deduct it from their shares and
respond with what they use or are claiming (`space_claims.h`). It repeats the claim each second while it exceeds its share, and so does its successor.

| Option | Objection |
|---|---|
| Multiply the new job's bytes too | A lone job above 1/N of the free space would be refused for good |
| Let the scheduler decide | Its decisions are cached for up to 16 jobs, and the other shards would still have to learn of a large one before they use their shares |

**Cost.** None with one shard, or within the share. A larger job waits for one call to each shard, and gets `OVERLOADED` while another shard is unreachable and its share is needed.
Two concurrent claims can both fail, and their clients retry. A shard's new leader knows the others' claims only after up to a second. A shard of 0.5.0 ignores claims, and reserves nothing.

**Tests.** Both of `ShardedStoreSpaceTest` failed without the fix.
