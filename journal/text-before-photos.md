# Text before photos

## The problem

A bundle named its attachments' parts, and a replica stored it only with all of them. Each bundle needs its author's last, so all later text waited too.
A review measured 73 s to save one line behind 30 photos at 10/30 Mbit/s, and 24 s for a follower to see it (not my figures). A real voyage has 250 photos of 3 MB, or 2,000 of 0.4 MB.

## Options

I built only the last. The others were judged by reading the code that they would touch.

| Option | Why not |
| --- | --- |
| Keep the bundles, let replicas store them without parts, and add receipts for parts | Parts are in no log. Catch-up, moves, backups, the scrub, leases and the detection of a host's loss all go by the log, and each would need a second mechanism. A rebuilt replica could vote without an acked photo. |
| A bundle with no changes for each photo | Servers would need nothing. But revocations, proofs and freeing all work on each author's bundle heads, and would meet thousands. |
| An unsigned item that names the parts | It saves a signature, but a host or a reader could make tablets fetch junk, and the quota could not find the author. |
| **A signed item for each attachment, which nothing needs** | Chosen. It costs 183 to 663 bytes and one signature. |

A replica treats a header as it treated a bundle with parts, so "acked" means for a photo just what it meant before. The servers' own changes were a few lines.

On a device the rule is the reverse: a header is stored at once, and its parts follow. Otherwise one shipmate's photos in the log would hold up the next one's text.
A header without parts is no copy of anything. It is never uploaded, so the old way of acking a bundle whose photo was "given up" is needed only for old bundles.

## Smaller choices

- **Headers are signed at the seal, not at `attach`.** Otherwise a user who takes photos faster than the link carries them would keep a sync from ever ending. A bundle is sealed at 64 attachments, so a sync signs few before its text goes.
- **A backlog waits for one full read.** With text merely first in the upload's queue, a new space's text would still wait ten minutes, since only a pass reads the inbox.
- **Batches of 4 MiB.** One offer of a voyage's parts is about 380 kB each way, and would be repeated after each drop. Acked attachments are offered again by their ids alone.
- **Up to 4 MiB goes as before,** in the text's own offer, and behind the last item of a stream. So `SlowLinkStoriesTest` counts the same round trips.

## Results

[The manual](../docs/attachments.md#on-a-ports-link) has the table. The allowance for text was 1.2 times its time alone plus 1 s, or at least 1.42 s; the worst run took 1.04 s.
Beside 2,000 photos the text is larger too, by the 2,000 changes that attach them. I did not measure the choices above one by one, nor a follower behind a whole crew's headers.

| Workload | Photos | Sent | Drops | Text saved | Up to date |
| --- | --- | --: | --: | --: | --: |
| `photos/large.json` | 243, of 703.0 MB | 708.0 MB | 33 | 1.1 s | 645 s |
| `photos/many.json` | 2,011, of 786.8 MB | 793.6 MB | 36 | 1.3 s | 722 s |

The uplink's share is the photos' time at 10 Mbit/s over the sync's, less 2 s for each drop.

## What went wrong

- **A shipmate who dropped out held up the crew for 47 s,** where `CrewStoriesTest` allows 20. Its text now arrived before its link died, and the replica took those few kilobytes for a measure of a very slow link. Less than 16 KiB now shows no rate.
- **Two fault tests would have lost their point without failing.** The simulation and `chaos` used a photo to make a removal overtake the bundle that it keeps. One now holds the bundle back, and the other uses long edits.
- **The new rows shifted `RottenKeyTest`'s draws onto an old hole.** A key of the index that rots into a neighbour's finds exactly one row, so no salvage saw the disorder. The check now compares the values too.
