# cabin-7: one rotten key hid its neighbours, and salvage gave them up

Status: fixed.

Found by the tester of the newest device fixes, who also gave the cause and tried the cure. A key that is out of order misleads SQLite's search, so intact rows beside it are not found. Salvage took them for
vanished, and replaced a device's identity or dropped unsynced edits. My test for [TABLETS-9](tablets-9-rot-that-nothing-noticed.md) could not see it: it put the row back under the flipped key, which keeps the tree in order.

**Fix.** If a private row has vanished, salvage first has SQLite make that table's index again from its rows. Outside a salvage, a vanished row stops the call. Before, a cache would
mend itself by writing through the broken tree, which is [cabin-8](cabin-8-a-rotten-key-shortened-exports.md).

Cost: rot in a cache's key now asks for a salvage.

Test: `RottenKeyTest.inAPrivateKeyWhereItLiesInTheFileASalvageLosesNothing` flips each key in the file. I saw it fail first.
