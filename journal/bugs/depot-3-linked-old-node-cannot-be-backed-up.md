# depot-3: a running node of 0.2.0 with a linked store cannot be backed up

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are. It was a regression.

**How it showed.** With `data/` a link on the same disk, this release's `backup create` said that the node made no checkpoint, and left `data.checkpoint/` behind.

**Cause.** This release keeps a linked store's checkpoint in `data/aside/`. A node of 0.2.0 always puts it beside `data/`.

**Fix.** The backup clears both places, takes the checkpoint from whichever the node used, and clears both again. It costs nothing.

**Test.** `BackupsTest.aLinkedStoreIsBackedUpThoughItsNodePutsTheCheckpointWhereVersion02Does`. I saw it fail without the fix.
