# splice-1: a settled text conflict returned at an unrelated undo

Status: fixed.

The tester of the newest merge fixes found it, and the cause. It was a regression of the fix of [app-5](app-5-the-same-repair-doubles-text-and-findings.md). Two tablets go back to a sentence, and one types on.
Someone chooses a version. The next undo of anything raised a conflict there again, which could offer text that nobody wrote.

**Cause.** `DoubledText` ended only with an overwrite, or when exactly one copy was gone. A choice in a text splices, and a mend by hand may take letters from both copies.

**Fix.** It also ends when someone who had both copies makes a choice in the text, or erases in a copy. Erasing elsewhere leaves it, which shows in that all three offered texts get shorter alike.

**Tests.** I saw `AfterGoingBackTest.aChosenTextStaysSettled` fail without the fix. `soDoesOneThatWasMendedByHand` and `erasingElsewhereLeavesTheConflict` cover the erasures.
