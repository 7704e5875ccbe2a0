# logbook-2: a reader was "up to date" without an acked photo that a stopped node had

Status: fixed.

The tester of the core found it, and wrote the script. Two nodes acked a photo. One was then stopped, and on the other the chunk and its bundle rotted. A metered tablet, which had
only the bundle, synced and said that the host had lost the photo. A reader then got exit 0 without it. The script showed it again for me.

**Cause.** [K5's fix](k5-work-on-a-lost-metered-photo.md) gives up a part that a quorum lacks. Replicas reported a part that they could not read like one that they never had,
and took the uploader's word to turn a mark of damage into "given up", for which no reader waits.

**Fix.** Only what was never there is given up.

- A replica names the offered parts of which it has no copy at all (`Stored.absent_parts`), and the device counts only those. Nodes of 0.2.0 name none.
- A replica that cannot read the bundle has no say. The third node here had the bundle's place from its peer, but never learned which parts it names.
- A replica keeps a mark of damage whatever the uploader says, so no member can hide a photo during a fault.

Waiting alone would have brought K5 back, since a tablet's later work needs the rotten bundle. So the tablet sends that once in a sync, and a replica that has its place
takes it, marks the parts as damaged, and signs nothing for it. A bundle that is new to the replica cannot come in that way, or any member could stall every reader.

The tester also proposed giving up what all three replicas cannot supply. I left that out: in [logbook-1](logbook-1-read-errors-gave-up-a-photo.md) all three fail, and recover.

**What went wrong on the way.** With the replica's new refusal, a second tablet that had begun to download a given-up photo never got its receipt. It brought the list of chunks,
and those were marked as damaged. They now inherit "given up". Two of my first tests passed without the fix, because no node had yet tried to read the chunk.

**Cost.** If every copy of a photo has rotted for good and no device has it, a metered tablet's offer no longer frees the space's readers. They, and a tablet that offers that bundle,
are not up to date, as was already so when nobody offered it. Edits are still saved and delivered. A reply to an offer has 32 more bytes for each new part.

**Tests.** In `DamageStoriesTest`: `aPhotoThatOnlyAStoppedReplicaCanReadIsNotGivenUp` and `noUploadersWordMakesAReplicaGiveUpAPhotoThatItOnceStored`, which I saw fail without
the fix, and `aPhotoThatWasGivenUpHoldsUpNoOtherMeteredDevice`, which failed until the chunks inherited the mark.
