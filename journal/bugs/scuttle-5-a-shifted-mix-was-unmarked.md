# scuttle-5: a mix stayed unmarked when its row shifted

**Found** by the tester of the app's and the import's fixes. One change removed a section with a mixed text and added a row above. The history gave the mix as `before`, unmarked.

**Cause.** The earlier version's conflicts were compared with the later version's pointer. A fallback by value knew only bare strings.

**Fix.** `Differences` keeps each value's pointer in the earlier version, and the fallback is gone.

**Tests.** `OwnPastTest.theMarkFollowsItsRowWhenAnotherIsAddedAbove` failed without the fix. The random test is in scuttle-4.

**Cost.** A map entry for each difference.
