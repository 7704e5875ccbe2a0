# screen-15: A signed report is changed without Amend report

**Found by** the tester of the app.

**How it showed.** Going back blanked a signed report, an import overwrote one, and a photo from an open chooser amended one.

**Cause.** The lock was only the form's `disabled`.

**Fix.** Undo, going back and the *To decide* sheet go by the sign-off itself. What was begun before it came asks whether to amend. The app's import
has the device refuse rows that would change a signed report, under the lock that it writes with.

**Test.** `TypingTogetherTest.goingBackIsLockedByASignOffThatArrivesWhileItIsOffered` and `ManagePageTest.anImportFillsTheBuiltInFormAndLeavesOutWhatIsSigned`.

**Cost.** The app cannot amend signed reports in bulk. The command line can, since a sign-off stops no edit.
