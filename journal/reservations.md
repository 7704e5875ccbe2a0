# A crew that uploads the same work at once

**Problem.** After many syncs at sea every tablet holds nearly all of the crew's work. If they connect
together, each is told that it is all missing. In `workloads/knobs/large-crew.json` (24 tablets, 60 rounds,
one 5 Mbit/s link) each sent 4.8 MB. Its own work is 379 KB, as measured with no syncs at sea and no link.

| Option | Result |
| --- | --- |
| Offer again what is next in line ([slow-links.md](slow-links.md)) | What we had: 12 times the distinct bytes. Removed. |
| Each sends its own bundles first | Not built. A bundle needs its shipmates' earlier ones, so 60 rounds take 60 round trips in lockstep. |
| One uploader at a time for a space | Not built. It would also queue devices that share no item and no link. |
| **The first to offer an item reserves it** | Kept |

One run each, on a busy 32-core VM, b3eb6dd against the commit that added reservations:

| | Sent by a tablet, mean | Up to date, p50 / max |
| --- | --: | --: |
| `large-crew`, before | 4,782 KB | 177 / 181 s |
| After | 521 KB | 23 / 26 s |
| `satellite-link` (8 tablets, 2 rounds), before | 675 KB | 12.2 / 18.1 s |
| After | 377 KB | 13.8 / 19.4 s, with tablets waiting 1.3 s for a core, against 0.3 |

One tablet of the 24 never arrives, so the ship sends 23 × 521 KB for about 24 × 379: **1.32 times**. Most of
the excess should be ids, since each tablet names each item twice. That grows with the crew, and we expect a
crew of about 40 to reach 1.5.

In that second `satellite-link` run, four live syncs also passed their deadline. Those devices edit once a
second and need 1.3 to 1.9 s a sync, so they fall behind in any version, and the machine's load was 77.

## Details that mattered

- **The replica tells the waiters**, by index. Polling would send every id again, on the link that is the limit.
- **When a holder has lapsed.** A fixed 12 s for its first frame failed at 256 kbit/s: six tablets were each
  sending a photo of their own, so every frame took six times as long, and the ship sent 1.52 times its bytes.
  The wait is now 12 s for each tablet that is sending, and after that follows the holder's own rate.
  A closed connection does not end a reservation at once. That would cost every slow device one more frame.
- **The offer needs a head start.** It may now go to another node than the gateway, and its reply then came
  behind the gateway's stream: six round trips in `SlowLinkStoriesTest`, not five. The stream waits a tenth of a round trip.
- **Reading while waiting** named up to 1,024 held items in each request. With over 64 it asks for the list alone.
