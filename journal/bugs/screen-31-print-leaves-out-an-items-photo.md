# screen-31: The printout has no photo beside an item

**Found by** the tester of the app.

**How it showed.** On paper the picture was only under Photos.

**Cause.** Its height was that of a tap's target, which is zero on paper. Its address was also revoked before the printed copy was made.

**Fix.** It is 30 mm high on paper, and keeps its address while it is in the page.

**Test.** `OwnFormsTest.anItemsPhotoShowsOnceItHasComeAndIsPrinted`.
