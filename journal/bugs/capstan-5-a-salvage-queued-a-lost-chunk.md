# capstan-5: a salvage queued a photo whose chunk it had given up

**Found** by the tester of the latest fixes. A bundle rotted, and so did a chunk of a photo behind it. The photo was not named, and no later sync was up to date.

**Cause.** The salvage gave up the chunk and took the photo's header out of the outbox. Attaching the kept file then queued that header again, and a sync waits for every chunk of a header.
A later salvage looks for damaged chunks, and this one was gone.

**Fix.** `WaitingFiles.attachNow`, through which every kept file goes, queues a file or preview only if no chunk of it is absent. The edit still goes up, as with any rotten chunk, and the salvage, the sync and a lasting line name the file.
That also covers a chunk that rots while the file waits. One that is only marked damaged is left to the next salvage, since a read's error may pass.

**Not chosen.** Dropping the file: its preview, or a shipmate's copy, may be all that is left of it.

**Wrong guess.** The test first looked for a new header. Signing gives the same one again.

**Test.** `KeptFilesTest.aKeptFileThatLacksAChunkIsNamedAndOnlyWhatIsWholeIsSent`, for sealed and unsealed edits, files and previews.
