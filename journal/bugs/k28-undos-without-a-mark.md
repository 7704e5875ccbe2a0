# Some undos had no mark

Status: fixed. Undos that earlier releases wrote without a mark stay edits to other devices: nothing in them says what they took back.

**Found by** the project's own record; the tester of known bugs wrote its script. Ada undid her creation of a report, not knowing that
Bo had written in it. The report stayed deleted, and a conflict offered Bo's part only together with the undone work.

**Cause.** The undo of a creation only deleted the document, whose value stayed. A later `put` wrote just its difference from that
value, so the undo had to count as an edit. An undo that filled a change also left out its mark.

**Fix.** The undo of a creation now empties the document too, so it is a reversal like any other. A mark that does not fit starts in
empty changes just before the undo. `Reversal` has no unmarked path any more.

**Cost.** `restore` after such an undo gives an empty document; `redo` gives the value back. An undo whose operations fill a change
to within a mark's shortest length is refused.

**Tests.** `TwinsTest.theUndoOfACreationLeavesWhatAShipmateWroteMeanwhile` and `aMarkThatFillsSeveralChangesIsStillKnownToOthers`.
