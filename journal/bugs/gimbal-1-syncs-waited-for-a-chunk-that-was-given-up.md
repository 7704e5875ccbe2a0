# gimbal-1: every sync waited for a chunk that a salvage had given up

**Found** by the tester of the latest fixes; the rest of [capstan-5](capstan-5-a-salvage-queued-a-lost-chunk.md). After a salvage by 0.4.0, each sync failed with "no copy of part", and each salvage found nothing.

**Cause.** Sealing the file's edit again signed the same header. That marked the absent chunk as damaged, but queued nothing, since the log had the header. A sync waits for every mark, and a salvage looked only at queued headers.

**Wrong guess.** That the header was in the outbox.

**Fix.** A salvage also gives up the marked chunks of a header that is not queued, lacks a chunk altogether, and was never vouched for. It names the file. The sync's message points to a salvage.

**Elsewhere.** The present release could still set that mark, in two ways. An edit that was kept as it was took its lost file along; now it leaves it behind. And a chunk could be given up under an unsealed edit; now the salvage seals that edit, and clears the mark at once.

**Tests.** `KeptFilesTest.noSyncWaitsForAChunkThatAnEarlierReleaseGaveUpAndAskedForAgain` failed before. So did `RandomSalvageTest.aRottenChunkCostsOnlyItsFileAndHoldsUpNoSync`, which rots chunks beside a bundle, and found the second way.
