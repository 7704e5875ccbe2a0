# A bind-mounted store, and a backup by root

Status: both fixed.

## A `data/` that is a bind mount from the same disk

It could be neither backed up nor restored. `StoreFolder` compared file stores, and the JDK finds those by device number, so it missed this mount. Links and renames cross no mount.

It now renames a file that does not exist, from inside `data/` to beside it. Linux compares the mounts before it looks for the file, so the error tells, and nothing is written.
Reading `/proc/self/mountinfo` would have needed its escapes decoded. Always keeping the checkpoint inside `data/` would have moved folders that the manual names, and that a running node of 0.3.0 uses.

This was checked with real nodes in a mount namespace, before and after. CI has no test of it, since it may not mount.

## One backup by root

It left a lock file, and in a stopped node also store files, that the node's user could not open. `backup create`, `restore` and `confirm` now refuse any user but the owner of the node's lock file, before they write anything.
Changing the files' owner afterwards would fail whenever the command is killed.

The test is `BackupsTest.anotherUserThanTheNodesIsRefusedBeforeAnythingIsWritten`.
