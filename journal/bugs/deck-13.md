# A table's row could not be commented on

**Found** by a tester, who used the app in a browser.

**How it showed.** Each cell's link lay under the next row, and a row with a comment was drawn broken.

**Cause.** Rows have one height, so that only those in sight need be in the page, and the link was added below the cell's control.

**Fix.** A cell has a button beside its control. A note's link also scrolls the table to its row, and an internal column has its tag.

**Test.** `NothingVanishesPageTest.aCellOfATableTakesACommentWhoseLinkLeadsToItsRow` failed without the fix. It taps by position.

**Cost.** A cell is narrower by one button while it takes or has comments.
