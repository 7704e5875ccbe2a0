# A report that was fetched beside a sync missed an edit for good

Status: fixed.

**Found** by a tester, with `gangway-13-a-report-fetched-beside-a-sync-misses-an-edit-for-good.py`.

**Cause.** The sync saw the edit, passed over a report that was not here yet, and moved its cursors. The fetch then stored its older listing, and later syncs began at the cursors.

**Fix.** A new listing is stale if a cursor moved while it was being fetched, and the fetch lists it once more. A sync that passed over a document takes it up again if it arrives before the cursors move. The tester proposed to keep places with each listing, which needs a new row; the stale mark exists already.

**Test.** `HoldingStoriesTest.aFetchThatASyncOvertakesHasWhatThatPassedOver`, which failed without the fix.

**Cost.** One more listing for a fetch that a sync overtook.
