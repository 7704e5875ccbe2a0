# gimbal-4: a photo that was only not downloaded was called lost

**Found** by the tester of the latest fixes. It came with the fix of [capstan-5](capstan-5-a-salvage-queued-a-lost-chunk.md). A tablet with photos on demand went back to a version with a colleague's photo, behind a bundle that rotted. Every later salvage asked to attach it again.

**Cause.** One test, "a chunk is absent", decided both what is not to be sent and what is lost.

**Fix.** `LostFiles` has the two apart. A file that lacks a chunk is never sent. It is lost only if no header of it in that document is saved. One that is not known to be saved is still named.

**Elsewhere.** When a chunk rotted, the salvage named every file of that document that was not downloaded. The same rule holds there now.

**Tests.** `KeptFilesTest.aFileThatIsNotHereIsCalledLostUnlessItIsSaved` and `aSavedFileIsNotNamedBesideOneThatRotted` failed before.
