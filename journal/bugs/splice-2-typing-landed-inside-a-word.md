# splice-2: undoing a replacement put a shipmate's typing inside the old word

Status: fixed.

The tester of the last merge fixes found it, on 0.2.0 too; the cause is theirs. Ada replaced "Rudder" by "Keel", Bo typed " plate" after it, and Ada's undo left `R plateudder`, with no conflict.

**Cause.** `Editor.splice` puts a replacement after the first letter of what it replaces, so that it stays in order with what others type at either end. Typing that goes on from it hangs there too, and showed there once the erasure was cancelled.

**Fix.** In the document as it would be without the undone edits, an undone replacement lies after all that it replaced (`UndoneReplacements`), and later typing with it. Since that text's order then differs from the real one, an erased range there is spelled out by the real text's characters. No format changed, and nor did the plain merge.

**Tried first.** Moving the replacement of a single character in the same way. That one lies before the character, so typing in front of it moved too: `AOld  plate`. It now stays, and only what is typed right after it moves.

**Cost.** Earlier releases still work out the old order, so their undos and corrections can garble as before. A text that such an undo garbled is reordered by this release's next undo in that document that reads the history. A replacement that is held, and not undone, is not moved: the plain merge orders it.

**Tests.** In `UndoneReplacementTest`, I saw `typingStaysOnItsSideThroughUndoAndRedo`, `soItDoesIfItCrossesTheUndo` and the random `undoingASaveSplitsNoWord` fail without the fix. `anErasureStillTakesAllThatItsAuthorSaw` passed before, and guards the ranges.
