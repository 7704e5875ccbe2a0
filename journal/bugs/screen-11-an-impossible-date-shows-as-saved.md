# screen-11: An impossible date shows as saved

**Found by** an outside tester of the app.

**How it showed.** 04/31/2027 stayed on the screen under Saved, and an empty date was stored and issued. The year 27 was stored as 0027.

**Cause.** A browser gives an empty value for a bad date, and `dateField` stored that on leaving the field.

**Fix.** A partial or impossible date, or a year under 1000, is never written. On leaving, the field shows the stored date again and the page says why.

**Test.** `OwnFormsTest.aDateThatIsNotWholeLeavesTheStoredOneAndSaysSo`.

**Cost.** To clear a date, all three of its parts must be cleared.
