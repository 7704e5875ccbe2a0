# roots-3: a sheet was imported into a space that was behind

**Found** by the reader of the finds' common causes. Twelve saved reports were taken for new, and all got conflicts.

**Cause and fix.** Only JSON Lines had the guard. It is now `WholeDocument.requireAll`, which both importers call at the start and for each batch.

**Test.** `BehindStoriesTest.aNewSpaceIsBehindUntilASyncHasReadItsDocuments`.
