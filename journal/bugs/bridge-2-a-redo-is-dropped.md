# bridge-2: a Redo was dropped after an Undo whose answer was lost

Status: fixed.

The tester of the app and the device found it. Undo and Redo were tapped while the app stalled, and the tab was closed. Another tab sent the draft and said "Saved", but the typing stayed undone.

**Cause.** The first try of the undo had been made, so its repeat was refused, and the page took any such refusal for "done". It thus never learnt the undo's change, which is what a redo takes back.
The same guess hid [a choice that was really refused](bridge-6-a-choice-is-dropped-unsaid.md).

**Fix.** An undo and a choice now take an `id`, as edits do. A private row, written in the change's transaction, gives each later try the same change. So a refusal means just that.
I first thought of finding the undo in the history, by its mark. That would not have covered choices, which have none.

**Cost.** A row of about 110 bytes for each undo or choice that is made in the app, which is never deleted.

**Tests.** The three of `LostAnswersTest`. I saw each fail without the fix.
