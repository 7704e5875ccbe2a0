# screen-19: Smaller faults in forms and cards

**Found by** the tester of the app. It is partly fixed.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| "+5" was no number. | The pattern knew only the minus sign. | `SmallFaultsTest.aNumberMayHaveAPlusSign` |
| In a German browser 12,345 showed as 12.345, and became text when corrected. A later tester saw this. | A number now shows with the mark that it is read by. | `SmallFaultsTest.aNumberShowsWithTheDecimalMarkThatItIsReadBy` |
| A table listed three problems as if they were all. | It now counts the rest. | `SmallFaultsTest.aTableCountsTheProblemsThatItDoesNotList` |
| The banner for a removed finding stayed after it was brought back. | Only *OK* cleared it. A choice on a card now does too. | None |
| A new approver had no *Sign off* until the report was opened afresh. | No event told of it. The status now has `may_sign`. | `SmallFaultsTest.aNewApproverMaySignTheReportThatIsOpen` |
| A form with a misspelt `required` key published, and its reports could never be signed. | It is refused. | `FormsTest.anUnsoundFormIsRefused` |
| *See what was signed* had no pictures. | It now reads each from the signed version, as it comes into view. | `SmallFaultsTest.whatWasSignedHasThePicturesThatWereSigned` |
| Printed tables broke words and numbers. | One long cell squeezed the other columns. Each now gets room for its longest word, up to its share of the sheet. | `SmallFaultsTest.aPrintedTableBreaksNoWordForTheSakeOfALongCell` |

**A table that two tablets import apart still doubles,** with a conflict on each copy. No import can prevent it: neither tablet knows of the other, and two insertions are two list items.
Showing equal rows once would change the value of stored documents, signed ones too. It takes a new operation that inserts by key, which has not been tried.

**Also left.** A long cell is cut off on the screen, with an ellipsis. Previews flag no value that breaks the form. An optional
rating can be cleared only by an undo. Going back can raise a needless card. Some messages have internal names.
