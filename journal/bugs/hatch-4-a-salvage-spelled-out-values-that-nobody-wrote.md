# A salvage spelled out a value that nobody wrote

Status: fixed.

Found by an outside tester of salvage. An inspector typed "9" in one place of a text and ".5" in another, and the salvage told her to type "9.5".

All typing in one text was joined. Now a piece is joined only if it names the last character of the one before as its place. That costs nothing but more lines.

Test: `SalvageTest.typingInTwoPlacesIsNotSpelledOutAsOneValue`.
