# logbook-1: passing read errors made a metered tablet give a photo up

Status: fixed.

The tester of the core found it, and wrote the script. While reads failed on all nodes, a metered tablet warned that "the host has lost an attachment", and had the replicas
give it up. All three copies were sound. The script showed it again for me.

**Cause.** [The fix of yard-5](yard-5-read-errors-were-called-a-loss.md) told unreadable items from missing ones, but not parts.

**Fix and cost.** Those of [logbook-2](logbook-2-up-to-date-without-a-stopped-nodes-photo.md). The tablet now says that the replicas cannot read the attachment just now,
and is not up to date until they can. Its own edits are saved meanwhile.

**Test.** `DamageStoriesTest.aPhotoThatNoReplicaCanReadJustNowIsNotGivenUpAndLaterWorkIsSaved`, which I saw fail without the fix.
