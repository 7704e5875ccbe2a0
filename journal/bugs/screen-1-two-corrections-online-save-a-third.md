# screen-1: Two people who correct one figure online save a third

**Found by** an outside tester of the app. Another traced the cause and drafted the fix.

**How it showed.** In "Plate 12 mm.", two people typed 10.5 and 11.2 over the figure, 0.3 s apart. "11.20.5" was saved with no conflict.

**Cause.** The page took the device's newest version between any two keys. So each key claimed to have seen a shipmate's
half-typed word, and the merge could not tell that from a deliberate correction.

**Fix.** Nothing that arrives changes the sentence or the one-line field with the caret. The user stays on their own version until
they leave the field, and a line under it shows the other. No format or merge result changes.

**Test.** `TypingTogetherTest`. Three older tests expected an arrival in the caret's sentence to show at once. In two, the shipmate
now writes in other sentences, which must show at once. The third, of a refused undo, leaves the field first.

**Not taken.** Ending the hold at a pause brings the fault back for whoever stops to read a gauge. Making a disputed sentence read
as one author's changed a user's own edit in 222 of the tester's 5,000 stories.

**Cost.** A held field shows no arrivals until it is left, and refuses Undo. A caret left for hours can give a needless card.

**Left.** Someone who taps the end of a half-typed sentence builds on it.
Older pages, and programs that take new heads for each key, can still mix texts.
