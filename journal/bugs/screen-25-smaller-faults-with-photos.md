# screen-25: Smaller faults with photos and status

**Found by** the tester of the app. It is fixed.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| Photos that were picked together were shuffled. | Their names began with one millisecond. Each now has its own. | `SmallFaultsTest.photosThatArePickedTogetherKeepTheirOrder` |
| A photo that was tapped early opened with no picture. | Its sheet now waits for it. | `SmallFaultsTest.aPhotoThatIsOpenedBeforeItHasLoadedShows` |
| On a phone the status squeezed out the ship's name. | The status now gives way. | `SmallFaultsTest.aLongStatusLeavesRoomForTheShipsName` |
| "This device has no this report". | It is reworded. | None |
| *Download* fetched while working offline. | The page now asks first, and says why it does not. | `SmallFaultsTest.nothingIsDownloadedWhileWorkingOffline` |
| The notice that a space is gone stayed once it was back. | Only *OK* cleared it. | `DeadEndsTest.anErasedSpaceIsToldOfAndWorksWhenItReturns` |
| The badge said "On this device only" for as long as photos went up. | No event told of the saved text, and the page asked again only after the sync. It now also asks during one that has no text left to send. | `AppStatusTest.theBadgeSaysThatTheTextIsSavedWhileThePhotosGoUp`, which failed without the fix |
| "See /v1/status", and "no replica sent a good copy of" an id. | The page rewords them. | None |

**A photo that was removed unsent counts as "to send".** That count is right. The sync does send the photo, since an undo, going back and a [signed version](wharf-1-saved-without-a-signed-photo.md) need it.
The script demanded 0 while those bytes were on one tablet only. It is replaced by `PhotoStoriesTest.aRemovedPhotoIsToSendUntilAShipmateCanGoBackToIt`, and the *Sync* sheet now says why such photos count.

**A held report opened with only the notice of its held edits.** `Document.versionIfAdmitted` now merges the whole history with nothing held, and the page shows that, with its disputes named. It does not show held photos. Test: `FindingYourWayTest.heldEditsCanBeReadBeforeTheyAreRestored`.
