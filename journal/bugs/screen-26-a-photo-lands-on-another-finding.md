# screen-26: A photo lands on another finding

**Found by** the tester of the app.

**How it showed.** A shipmate removed a row while its chooser was open. The photo went on the next row, or locked the form if
there was none.

**Cause.** The view of a removed row keeps its last index.

**Fix.** A chooser whose row has left the page adds the photo under Photos only, and the page says so. Opening it gives the row
the focus, so that one without an id is followed too.

**Test.** `OwnFormsTest.aPhotoWhoseRowGoesWhileItIsChosenLandsOnNoOther`.
