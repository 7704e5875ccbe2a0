# screen-9: An arriving sign-off drops typing

**Found by** an outside tester of the app.

**How it showed.** A sign-off arrived after "The weld is ". The rest, "not acceptable at all.", was not stored.

**Cause.** The page disabled the form at once, which took the focus away.

**Fix.** The form locks when the field is left.

**Test.** `TypingTogetherTest.aSignOffThatArrivesLocksTheFormOnlyOnceTheFieldIsLeft`.

**Cost.** That one field can amend the report without a tap on *Amend report*. The report then shows as amended.
