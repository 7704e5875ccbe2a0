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

[The manual](measurements/links-and-photos.md#photos-on-a-ports-link) has the table. The allowance for text was 1.2 times its time alone plus 1 s, or at least 1.42 s; the worst run took 1.04 s.
Beside 2,000 photos the text is larger too, by the 2,000 changes that attach them. I did not measure the choices above one by one, nor a follower behind a whole crew's headers.

| Workload | Photos | Sent | Drops | Text saved | Up to date |
| --- | --- | --: | --: | --: | --: |
| `photos/large.json` | 243, of 703.0 MB | 708.0 MB | 33 | 1.1 s | 645 s |
| `photos/many.json` | 2,011, of 786.8 MB | 793.6 MB | 36 | 1.3 s | 722 s |

The uplink's share is the photos' time at 10 Mbit/s over the sync's, less 2 s for each drop.

## Other ships' text

One tablet's text went first, but the cluster did not know photos from text. An upload of minutes held one of a gateway's places whenever a frame of it was unanswered, and a few filled the 8 MiB that text must pass too.
A backlog's `Put` now says what it is. It takes no place, and waits while a node has 2 MiB unanswered, or up to 6 with more shards. So the queue forms on the tablets, and not at the replicas.

| `photos/storm.json` | Text-only p50 | Text-only p99 | Live edits' p99 | Last photo saved | Server CPU a tablet |
| --- | --: | --: | --: | --: | --: |
| No photos, three runs | 0.60 to 0.62 s | 0.93 to 1.01 s | 0.30 to 0.35 s | | 33 to 39 ms |
| Photos, as before, one run | 3.05 s | 7.21 s | 5.33 s | 34 s | 216 ms |
| Photos that give way, three runs | 0.69 to 0.76 s | 1.25 to 1.37 s | 0.56 to 0.57 s | 24 to 28 s | 135 to 143 ms |

The goal was a p99 within 1.5 times, and the three pairs gave 1.35, 1.35 and 1.33. I expected the photos to pay for it, but they finished sooner and cost less; I did not find out why.
I did not time the two rules apart. The slice has about half the full storm's photos for each core, and far more text. Downloads of photos still take places, and a third lane for backlogs in the shards is not tried.

## What went wrong

- **A shipmate who dropped out held up the crew for 47 s,** where `CrewStoriesTest` allows 20. Its text now arrived before its link died, and the replica took those few kilobytes for a measure of a very slow link. Less than 16 KiB now shows no rate.
- **Two fault tests would have lost their point without failing.** The simulation and `chaos` used a photo to make a removal overtake the bundle that it keeps. One now holds the bundle back, and the other uses long edits.
- **The new rows shifted `RottenKeyTest`'s draws onto an old hole.** A key of the index that rots into a neighbour's finds exactly one row, so no salvage saw the disorder. The check now compares the values too.
