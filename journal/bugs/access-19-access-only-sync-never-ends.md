# `sync --access-only` never finished after a revocation

Status: fixed.

The tester of access revoked a tablet with a saved edit that the admin had not downloaded. The admin's access-only sync ran until its time limit.

**Cause.** The query for the cutoff demanded bundles that such a sync never fetches.

**Fix.** It names the replicas' heads instead, as an admin who has freed the space does. This could not wait, since [every member now asks](k6-revoked-edits-through-a-shipmate.md).

**Cost.** The replicas scan the space's whole log for that question.

**Test.** `RevocationTest.aSyncOfAccessAloneCarriesItOutAndKeepsTheSavedWork`.
