# ledger7-7: a new budget, a meeting or freeing deleted the last copy

Status: fixed, unless the user says `--offline`.

**Found** by a tester, from the project's own limits; the script is `ledger7-7-a-new-budget-evicts-the-last-copy-of-a-photo.py`. The cluster was restored without a saved photo. A tablet in port lowered its budget, or freed the space, and so deleted the only copy.

**Cause.** Both went by the last complete sync, however old. So did a meeting that made room for a shipmate's photos. The limits argued that a tablet at sea cannot know, but this one could have asked.

**Fix.** Nothing is deleted on old news. Freeing syncs first, and is refused if that fails. Setting a budget evicts nothing; the sync that follows does. A meeting evicts nothing. `--offline`, `withoutSync()` and `evictAttachmentsWithoutSync()` keep the old way for a full disk at sea.

Rejected: taking no shipmate's photo beyond the budget. A tablet is at its budget for most of its life, and would never carry one.

**Tests.** `LastCopyStoriesTest.norDoesOneThatHasNotHeard`, `StorageControlTest.freeingSyncsFirstAndIsRefusedIfItCannot`.

**Cost.** Freeing takes a sync. At sea a tablet may hold twice its budget: the saved photos, and as many of its shipmates'. A restore that comes after the deletion can still lose the other copies.
