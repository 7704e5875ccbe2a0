# screen-23: Open sheets outlive an erasure

**Found by** the tester of the app.

**How it showed.** History and a photo stayed open after their report was erased.

**Cause.** Nothing tied a sheet to its report.

**Fix.** Every sheet of a report closes when that is erased or left.

**Test.** `ErasedPageTest.anOpenSheetGoesWithItsReport`.
