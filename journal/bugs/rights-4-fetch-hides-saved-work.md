# A fetch left out a revoked tablet's saved edits

Status: fixed.

The tester of rights found this. Before any admin had synced, `--fetch` showed `sound` instead of `CRACKED`, with no warning.

**Cause.** A fetched bundle has no place in the log, so it counted as undated and was held. The warning counts only stored bundles.

**Fix.** Such a fetch is unsure, and does what any unsure one does: it becomes a full sync, or refuses if the space is not followed. The tester's script demands the value from an unfollowed space, so it was replaced by one that also
accepts the refusal, and then demands the value after following. Dating within the fetch would take a second question after the bundles have come; I left that out.

**Cost.** Until an admin has synced, a document that the revoked device wrote to cannot be fetched from an unfollowed space.

**Test.** `RevocationRecoveryTest.aFetchDoesNotPassOverTheSavedWork…`. I saw it fail without the fix.
