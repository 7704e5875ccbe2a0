# A revoked tablet with no work of its own did not erase

Status: fixed.

The tester of rights found this. It had read a shipmate's file, and so kept the whole space despite `--erase`.

**Cause.** What shipmates give a device counts as unsent until it has receipts, and a revoked device can get none.

**Fix.** Only its own edits and decisions hold off that erasure. It could hand on nothing, unless it were reinstated.

**Cost.** If the shipmate is lost too before it syncs, the last copy of its work may be erased.

**Test.** `LateWorkStoriesTest.aRevokedDeviceErasesThoughItCarriesAShipmatesWork`. I saw it fail without the fix.

**Since reversed.** That cost let one stolen administrator's tablet destroy work. Such a space now goes only on [the recovery key's order](../erasure.md#four-unsafe-defaults).
