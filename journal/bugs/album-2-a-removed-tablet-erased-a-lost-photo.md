# A removed tablet erased a photo that the cluster had lost

Status: fixed.

Found by an outside tester of attachments. After a restore, a tablet that was removed from a space, or had unfollowed it, put back the text and not the photo, and then deleted the space.

In a space that it does not read, a device offered only the bundles that no other needs. No bundle needs an attachment's header.

It now also offers each attachment that it holds. These stay in the outbox, which would have exempted them from the budget, so eviction passes over such entries and removes them.

Cost: every sync offers the ids of those attachments, until the space is freed or erased.

Tests: `LastCopyStoriesTest.aRemovedTabletPutsItBack` and `aRemovedTabletStillKeepsToItsBudget`.
