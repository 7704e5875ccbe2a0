# *Bring back* restored photos' names without the photos

**Found** by a tester, who used the app in a browser.

**How it showed.** One inspector cleared a finding while another added a photo to it. The card offered both photos back. One came as a name only, which blocked the sign-off, and the severity was gone.

**Cause.** A choice wrote the value alone, and *Clear* had also removed the files. It wrote an empty section, so only the list that the other had touched was in conflict.

**Fix.** `NamedFiles` attaches again each removed file that a list in the chosen value names, in the same change. *Clear* removes the section, so the whole finding is offered. The merge lists conflicts by the same rules as before.

**Test.** `NothingVanishesPageTest.aClearedFindingComesBackWholeWithItsPhotos` failed without the fix.

**Cost.** Such a choice reads the history once more. A name that several files have had is not guessed at, and stays a problem of the form. The app's names are unique.
