# screen-25: Smaller faults with photos and status

**Found by** the tester of the app. It is partly fixed.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| Photos that were picked together were shuffled. | Their names began with one millisecond. Each now has its own. | `SmallFaultsTest.photosThatArePickedTogetherKeepTheirOrder` |
| A photo that was tapped early opened with no picture. | Its sheet now waits for it. | `SmallFaultsTest.aPhotoThatIsOpenedBeforeItHasLoadedShows` |
| On a phone the status squeezed out the ship's name. | The status now gives way. | `SmallFaultsTest.aLongStatusLeavesRoomForTheShipsName` |
| "This device has no this report". | It is reworded. | None |

**Left, or not looked at again.** *Download* fetches while working offline, which the script shows. The badge lags while photos upload. A held report that
was made at sea opens empty. A photo that was removed unsent counts as "to send". The notice that a space is gone stays once it is back. Some messages are not in the page's words.
