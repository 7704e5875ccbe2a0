# galley-1: typing went into another finding

Status: fixed.

The tester of clients and connectors found it, and the cause is theirs. Findings that were imported without an `id` were told apart by position. When a shipmate removed one above, the rest of a sentence went into the next finding.

**Fix.** Only the device knows which row is which, so the page asks it where the row with the focus has gone (`Document.followItem`), and renumbers the rows around it. If it has gone, or the device cannot tell, the field goes, and the page says so.
Rows that share an `id` are treated alike.

**Dropped on paper.** Matching rows by their content guesses wrongly among equal rows. Moving the focus to the right row would have left keys that wait for an undo with the old one.

**Cost.** While a row has the focus, each refresh reads the earlier version once more.

**Test.** `SlipsTest.typingStaysInAFindingWithoutAnIdWhileOthersComeAndGo`. I saw both cases fail without the fix.
