# app-8: settling a reopened text conflict overwrote the whole text

Status: fixed.

**Found by** the testers of the browser app: settle a conflict in Notes, undo that, and settle it again. In the test
written for it, a shipmate's correction of another word then left the value.

**Cause.** An undo brings a conflict back by naming its place, and the real text has no clash there. The only thing that
ended such a conflict for certain was overwriting the place. So the choice replaced the whole text, and with it whatever
others were typing.

**Fix.** The choice splices only what differs, as for any text conflict. A `SettledMark` for that text ends the reopening.
It also touches the text where the versions differ, so that the conflict is settled in the history that later undos read.

A text that two people have also overwritten at once is still overwritten, since the choice must end that rivalry too.

**Tests.** `ReopenedTest.choosingAgainInATextLeavesTypingElsewhereAndCanBeUndone`, and in a browser
`SlipsTest.settlingATextAgainAfterAnUndoLeavesAShipmatesTypingElsewhere`.
