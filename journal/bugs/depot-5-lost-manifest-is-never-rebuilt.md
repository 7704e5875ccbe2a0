# depot-5: a store that has lost its MANIFEST is never rebuilt

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are.

**How it showed.** A node whose index had lost its `MANIFEST` file tried to reopen the store for ever. With `CURRENT` lost instead, it rebuilt from its peers.

**Cause.** RocksDB reports the missing file as an I/O error, and only damage leads to a rebuild.

**Fix.** Opening a store whose `CURRENT` names a manifest that does not exist now fails as damage. The usual guards apply: both peers must vote, and nothing is deleted.
It costs one small read at each opening.

**Test.** `RocksUpkeepTest.anIndexThatHasLostItsManifestIsDamaged`. I saw it fail without the fix.
