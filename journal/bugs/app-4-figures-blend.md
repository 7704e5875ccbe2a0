# Two corrections of one figure blended into a figure that nobody wrote

Status: fixed.

**Found by** the tester of the app. From `Thickness 25 mm.`, B made it 9 and A made it 1. They reconnected, and A typed `4`. The
text was `914 mm`, with no conflict. With 11 against 10, the conflict offered `111`, `101` and `1011`. Edits that only insert, such
as `89` or `not not`, had none.

**Causes.** Only the last edits of a word were compared, so any later keystroke settled a clash, and a version had all that its author
had seen. For the insertions, see [K30](k30-strings-joined-without-conflict.md).

**Fix.** `TextReview` goes back from a word's last edits to the first that clash. It stops at an edit that erased someone else's
characters there, or at the touch with which a choice now always begins. Later keystrokes in the word belong to their author's
version, so the two cases offer 9 and 14, and 11 and 10. Erasing one's own side leaves the other's version, which is no blend.

**What failed.** A character that its typist had erased again showed in the other's version, since it was taken for part of the base.
And at first later keystrokes counted when deciding whether earlier edits clash, so typing on in a word that had merged quietly made a
conflict. `ReversalTest` showed that; they now count only in the versions.

**Cost.** A word with concurrent edits is compared up to 64 times, and after so many further edits of that one word its clash is
forgotten. A clash that was ended by typing on under an earlier release is listed again.

**Tests.** `TextConflictTest.typingOnInABlendAddsToTheTypistsOwnVersion` and `figuresThatAreTypedKeyByKeyWhileSyncingAreOfferedAsTyped`.

The web app needed no change. Three of the tester's cases were run again in Chromium, once each: the keystroke after meeting, typing elsewhere in the notes, and two people
typing one location. Each ended with its conflict.
