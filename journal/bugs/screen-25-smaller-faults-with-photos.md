# screen-25: Smaller faults with photos and status

**Found by** the tester of the app. It is partly fixed.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| Photos that were picked together were shuffled. | Their names began with one millisecond. Each now has its own. | `SmallFaultsTest.photosThatArePickedTogetherKeepTheirOrder` |
| A photo that was tapped early opened with no picture. | Its sheet now waits for it. | `SmallFaultsTest.aPhotoThatIsOpenedBeforeItHasLoadedShows` |
| On a phone the status squeezed out the ship's name. | The status now gives way. | `SmallFaultsTest.aLongStatusLeavesRoomForTheShipsName` |
| "This device has no this report". | It is reworded. | None |
| *Download* fetched while working offline. | The page now asks first, and says why it does not. | `SmallFaultsTest.nothingIsDownloadedWhileWorkingOffline` |
| The notice that a space is gone stayed once it was back. | Only *OK* cleared it. | `DeadEndsTest.anErasedSpaceIsToldOfAndWorksWhenItReturns` |

**Left, or not looked at again.** The badge lags while photos upload. A held report that
was made at sea opens empty. A photo that was removed unsent counts as "to send". Some messages are not in the page's words.
