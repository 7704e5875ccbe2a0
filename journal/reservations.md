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

## The collapse over real TCP

A study that the project was given, not our own, found that the crew of `crew-24.json` uploads 15 times its bytes by satellite. The figures here are ours, with no local network,
untuned nodes, and one run each on a loaded VM. The crew has 8.5 MB to send, and the 120 MB that its tablets fetch set the floor.

**Which timer fired.** The replica's word waited behind each tablet's download. So holders did not know that they could go on, and the replica took their shares away (`hasLapsed`, 44 times).
Then `SpaceUpload`'s wait of 50 s ran out, 55 times, and each of those tablets sent all that it held.

| Round trip; up, down | Floor, s | | s | MB up |
| --- | --: | --- | --: | --: |
| 600 ms; 5, 10 | 100 | 0.5.0 | 252, 283 | 127, 140 |
| | | Receipts and the word overtake | 105 | 11.0 |
| | | The same, with a first window of 200 packets | 147 | 59 |
| | | And renewals, and asking before giving up | 116 | 15.6 |
| | | And `tcp_notsent_lowat` | 114 | 10.9 |
| | | All of this page, untuned | 106 | 10.7 |
| 60 ms; 10, 30 | 33 | All | 35 | 10.7 |
| 700 ms; 1, 4 | 251 | Before late arrivals were believed | 260 | 12.8 |
| | | All | 262 | 11.1 |
| 700 ms; 0.5, 2 | 507 | 0.5.0 | Not done in 35 minutes | |
| | | Before late arrivals were believed | 517, 516 | 16.7, 17.0 |
| | | All | 519 | **15.3** |

**Overtaking alone is not enough,** since a socket's buffer can hold minutes of a thin link's share. Longer timers would only move the limit, so none now takes silence for failure:

- **The gateway renews** a holder's reservations while bytes come from it, since only the gateway sees half a frame. A holder that is downloading says so itself.
- **A waiter asks** before it gives up. The reply comes behind any word that is stuck, so no rate is assumed.
- **Trouble no longer ends the sharing.** After a dropped link, a failed round or the death of the reserving replica, each tablet used to send everything. It now reserves again.
- **A link trial** lets only one tablet take over, and is not made if it cannot succeed. Trials were a quarter of the bytes at 40 kbit/s.
- **Reading while waiting** slows down as the upload lasts.

Not built: a second connection for the upload, which doubles the sessions on a node, and frames that can be cut, which would not reach into the socket either.

**Wrong guesses.** We took "lacks what an item needs" in the simulation for a bug. It was the simulated scrub, which reclaims unnamed parts within a second.
And our first test of a dying replica passed by luck: the holder did not reserve its own share again, so that went up twice.

**What remained,** until [it was traced and mended](first-windows.md#the-crowded-thin-link-mended). At 0.5 Mbit/s the crew sends 1.8 times its bytes, against an aim of 1.5. Ids and requests are 3.2 MB, and bodies sent twice 3.3.
Congestion makes 14 links look silent, and each drop loses what was in its socket. We suppose, but did not trace, that a tablet which is dropped twice then takes its links for short ones, on which it waits for nobody.
One to three tablets there end "current as of", since the crew's own queue outlasts the longest lease.
