# hawser-3: a salvage omitted the removal of a photo

**Found** by the tester of the latest fixes. Behind a rotten bundle, a tablet detached a saved photo and attached another of that name. The old one kept the name, and nothing was spelled out.

**Cause.** The fix of mooring-2 dropped a removal whose name was used again, but the new file replaced nothing.

**Fix.** See [hawser-2](hawser-2-a-salvage-dropped-a-verdict.md). The removal's line warns that another file has had the name, so that nobody detaches the new photo by following it.

**Test.** `SalvageTest.theRemovalOfAFileWhoseNameIsUsedAgainIsSpelledOut`.
