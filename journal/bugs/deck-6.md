# The browser's own print left photos out

**Found** by a tester, who used the app in a browser.

**How it showed.** A long form with 8 photos in several sections printed one, and the rest as names, with no warning.

**Cause.** A browser does not wait for pictures once it has begun to print.

**Fix.** Ctrl-P takes the way of the *Print* button, which waits. A page cannot stop the browser's menu, so that paper now says that it lacks pictures.

**Test.** `NothingVanishesPageTest.theBrowsersOwnPrintSaysThatItLacksPictures` failed without the fix.

**Cost.** The menu still prints them by name.
