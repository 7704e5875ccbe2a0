# Freeing during a background sync called for a salvage

Status: fixed.

Found by an outside tester of statuses. A space was freed while photos of another went up, and the sync failed with "the log lacks entry 2; run 'device salvage'".

The sync kept the log's old length across its reconnection. It now forgets all positions when the coverage's version has changed. Erasing a space shortens a log too, and now changes that version, which costs a background sync one reconnection.

Test: `StuckPhotoStoriesTest.aSyncOutlivesTheFreeingOfAnotherSpace`.
