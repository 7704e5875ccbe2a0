# A tablet keeps what fits

## The problem

Every member downloaded every photo and kept it. A review projected 6 GB a voyage on each tablet, and saw a new tablet fetch 1 GB for a space with no documents (not my figures).

## Choices

| Question | Options | Chosen |
| --- | --- | --- |
| What is the default? | On demand, or download | Download, within a quarter of the disk. A tablet that syncs is about to sail, and cannot ask later. |
| What is "newest"? | A time in the header, or the order of arrival | Arrival. A time would tell the host when each photo was taken. On a new tablet with several spaces, the order between them is arbitrary. |
| What may be evicted? | What is acked, or what a complete sync has covered | The latter, as for freeing a space. Until then no cursor would show that the host has lost it. |
| Where is a preview? | A second attachment, or in the file's reference | In the reference, so undo, conflicts and removal treat the two as one. It has its own key and header. |
| How is a preview told apart? | By its size, or by a flag | A flag. I began with the size, but then a small file counted as a preview, and came though its space was on demand. |

Giving room back to the file system reads the whole index. So an eviction frees a sixteenth of the budget more than it must, and a long download evicts only after each further sixteenth.

## Results

This is a 120th of the real bytes: 125 photos of 0.4 MB and 2,000 edits a voyage, a budget of 133 MB, and a link of 30 Mbit/s. It is one run, on a busy machine.

| Voyage | Sync | Photos kept | On disk |
| --: | --: | --: | --: |
| 1 | 14.06 s | 50.4 MB | 59.5 MB |
| 18 | 14.11 s | 124.6 MB | 134.5 MB |
| 19 | 14.19 s | 124.6 MB | 135.0 MB |
| 20 | 14.14 s | 124.6 MB | 135.5 MB |

Text and headers still grow, by 0.5 MB a voyage here. An eviction holds the device's lock, and I have not timed one with a budget of many gigabytes.

## What went wrong

- **Asking each document which files it shows** took 245 of a device's 770 ms in `busy-small.json` (not my figure). I had counted on small photos coming with the stream, which is shorter when a device has many spaces. A document with little to fetch is no longer asked.
- **A copy of a tablet on a larger disk never fetched what the small one had left.** Only setting the budget reconsidered those. Seed 710 of the simulation found it. The device now remembers the budget that last left something out.
