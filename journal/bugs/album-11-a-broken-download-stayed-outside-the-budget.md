# A broken download stayed outside the budget

Status: fixed.

Found by an outside tester of attachments. After a sync was killed halfway through a file, a budget of 0 left 100 MB in the store.

Only whole files were counted and evicted. A sync that decides to leave a saved file out now deletes what it has of it.

The start of a fetch on demand still stays until that is next decided, since a new fetch must resume it. Cost: a file that is wanted again starts over.

Test: `StuckPhotoStoriesTest.theStartOfAFileThatNoLongerFitsIsDeleted`.
