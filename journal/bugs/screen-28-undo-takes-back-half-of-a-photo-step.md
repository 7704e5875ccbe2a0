# screen-28: Undo takes back half of a tap on an item's photo

**Found by** the tester of the app.

**How it showed.** After *Remove photo* and Undo, the photo was back under Photos, but not on its item.

**Cause.** The name in the item and the attachment were two steps.

**Fix.** They are one, in adding too.

**Test.** `OwnFormsTest.addingOrRemovingAnItemsPhotoIsOneStep`.
