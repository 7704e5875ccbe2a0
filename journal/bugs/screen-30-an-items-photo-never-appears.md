# screen-30: A shipmate's photo does not appear beside its item

**Found by** the tester of the app.

**How it showed.** The item had only the photo's name until a reload.

**Cause.** The page asked once, before the bytes had come.

**Fix.** It asks again whenever photos have made progress.

**Test.** `OwnFormsTest.anItemsPhotoShowsOnceItHasComeAndIsPrinted`.
