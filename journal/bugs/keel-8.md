# keel-8: a newcomer's saved report could be read by nobody

**Found** by a tester of the core, with `keel-8`'s script. In a space of over 64 members, an admin at sea removed a leaver and added a relief. The relief was first ashore, and her report was "saved". The cluster lacked its key, so with the ship's two tablets lost not even the recovery key could read it.

**Cause.** Two rules met. A replica took parts only from a member, and the new key's sheets go up ahead of the grant that makes her one. And it takes another's record without its sheets, since a carrier may have none. The word that a key lacks sheets was in the reply that the refusal replaced.

**Fix,** both on the nodes, so that tablets with 0.6.0 gain too:

1. Any enrolled device may bring a part that has the form of a sheet, as it may bring the record. It pays from its own quota, and the scrub takes what no record names.
2. A replica takes no bundle under a key whose sheets it lacks. That was the design's rule, and had become advice to the uploader, which a courier cannot follow.

| Option | Why not |
| --- | --- |
| Take a frame's records before its parts | The sheets of a large space fill earlier frames. |
| Store the bundle, and withhold its receipt | Two replicas that list it have saved it too. |
| Have the uploader ignore such receipts | Not for couriers, or 0.6.0. |

**Tests.** `KeySheetStoriesTest`: `whatANewcomerHasSavedUnderANewKeyCanBeReadByAll` for the first rule, which the simulation's own check of P1 failed, and `nothingIsSavedUnderAKeyThatTheClusterCannotHandOn` for the second. Both failed before. No seed had found it, since the seeded runs have few tablets.

**Cost.** If the cluster has lost a key's sheets, work under it that a courier or a removed device brings waits until a member with the key has uploaded.
