# screen-22: Results over all ships go stale

**Found by** the tester of the app.

**How it showed.** Matches that another ship had edited, deleted or erased stayed under *Up to date*.

**Cause.** The page ignored the events of other spaces.

**Fix.** A list over all spaces is read again on any space's event, and when a space comes or goes.

**Test.** `SearchAllTest.everyListOverAllShipsCoversAndFollowsAnotherShip`.
