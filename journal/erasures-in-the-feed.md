# An erasure as one entry of the feed

**Problem.** An erasure dropped the catalogs of its space and of all spaces, since the branches of their trees keep the starts of deleted words. So one erased memo made a warehouse load every ship again (from a study that the project was given, not our own).

| Option | Why, or why not |
| --- | --- |
| Drop the catalog, and carry its places over to the new one | It still indexes everything again, and needs a row for each document on a disk that may be full. |
| List the document by its keyed id, and not its name | The name would go too. But a program that follows the earlier manual knows its copy by name, and waits for `restarted`: it would keep erased data in silence. |
| Forget the name once a reader has passed it | A second reader, or the same one with its older token, would still be restarted. |
| **Take the entry out, keep its name, and make the branches anew** | Such a program sees `exists: false`, and deletes its copy. It reads every page once, and writes only branches. |

**The cost is the name,** which stays in the encrypted catalog. So this is done only where a program has read the feed by `changes` or from a token. A tablet's page only listens, and its catalog is dropped as before. So is any on a full disk, or with a damaged row.

Without the new branches, all three seeds of `ErasedFeedTest` found an erased word.
