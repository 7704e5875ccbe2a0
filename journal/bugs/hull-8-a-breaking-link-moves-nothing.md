# hull-8: a link that broke every 100 kB moved nothing

Status: fixed.

`SnapshotsTest` failed with `new BadLink(0, 100_000)`, and had been given 350 kB of grace. A review found that in two minutes the tablet received 16 MB, stored no change and showed no snapshot (not my figures).

There were two causes. A bundle is up to 256 KiB and a frame up to 1 MiB, and neither could resume. And the early fetch of long documents began only after a space's first bundle.

**Options.**

- Only start the early fetch sooner. It shows long documents, but the tablet still never syncs or saves.
- Make bundles and parts smaller. That costs a signature or a row for each on every link, and does not help what is already stored.
- Always send fragments. Good links would pay for the frames and the copying.
- **Chosen:** send fragments of 16 KiB and short listings, only after two links in a row broke early. The early fetch starts with the space's first record.

Unfinished transfers stay in memory, not on disk: losing one costs at most one item. A replica keeps them by uploader, so no device can spoil another's.

`BreakingLinkTest` breaks each connection after 100 kB. It moves 880 kB of bundles and a photo down and up in under twice their bytes, fetches one document, and syncs a log of 1,600 bundles.
