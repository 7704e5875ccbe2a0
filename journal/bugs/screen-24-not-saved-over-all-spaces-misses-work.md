# screen-24: Not saved over all ships misses unsaved work

**Found by** the tester of the app.

**How it showed.** With the box ticked and no word typed, *Not saved* found nothing, beside "8 to send".

**Cause.** The tick applied only to words.

**Fix.** It applies to every list, also of held and deleted reports and of the browser's drafts.

**Test.** `SearchAllTest.everyListOverAllShipsCoversAndFollowsAnotherShip`.

**Cost.** Held and deleted reports take a call for each space.
