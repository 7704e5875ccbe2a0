# K29: after freeing a space, undo took back an older edit

Status: fixed.

The fault test found it in an earlier round ([bugs-from-chaos.md](../bugs-from-chaos.md), 8), and the tester of known bugs wrote its script.
Free, follow, edit, sync, undo: the new edit was concurrent with the device's own older ones, and undo took one of those.

Ordering a device's edits by its chain of bundles was proposed. It would not do: freeing also forgets the chain, so the new bundle
follows nothing. Instead, freeing now remembers the id of the device's last bundle, and edits are refused until that is back.
Holding it means holding all earlier ones, since each needs the one before. It may come from a shipmate, and a device that never
wrote in the space is not held up. The cost is that a tablet that frees a space it has written in, and goes to sea alone, cannot edit
there. A space that an earlier release freed has no such note.

`BehindStoriesTest.aFreedSpaceTakesNoImportAndNoEditUntilTheDevicesOwnAreBack` shows it.
