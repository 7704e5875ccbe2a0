# deck-5: a refused choice is told only to a hidden tab

Status: fixed.

The tester of the app's newest fixes found it, and the cause is theirs. It was a gap in the fix of [bridge-6](bridge-6-a-choice-is-dropped-unsaid.md). The app opens a new tab at each start, so the old tab, which said that the choice was not made, was out of sight.

**Cause.** Remarks lived in one page's memory.

**Fix.** A tab with an unread remark holds a lock, by which every other tab says that an edit was not made, and where to look. That tab also asks before it closes.

**Not done.** The tester proposed keeping remarks in the draft. A draft ends when its writes do, and has one owner, so that would have needed a second kind of stored record.

**Test.** `LostAnswersTest.aChoiceThatAShipmateForestalled…`. I saw it fail without the fix.
