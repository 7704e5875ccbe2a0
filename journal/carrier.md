# One tablet carries each space of a crew's sync

## The problem

A crew of 24 behind one link downloaded 40 times its distinct bytes, since every tablet fetched the same news and the same ids. In port it waited 35 s where the link needs 7.
A prototype with one carrier reached 11 s, but copied cursors and acks on trust, gathered all work before it dialled, and met no fault (from a study that the project was given, not our own).

## The options

| Option | Why not, or why |
| --- | --- |
| Meet first, then sync as today | Ids are then the cost: about 230 bytes for each item and tablet, in offers, receipts and listings. The study has 18 s in port and 60 by satellite. |
| The carrier as a caching gateway that stores nothing | It needs no room, but is a second gateway, and its unsigned `Stored` replies could set off a rider's alarms of loss. Not built. |
| Cursors by equal Merkle roots | No ids at all, but only while nobody else writes to the space. Otherwise trees take three or four round trips. Not built. |
| Cursors, as the carrier has them | A rider cannot check them, and its own may be older than the carrier's. |
| **The carrier lists each replica's log once, from the oldest rider's cursor** | Chosen. A rider hashes the ids itself, as it does behind a gateway that it does not trust. |
| News as "from the cluster" | Simple, but a shipmate's word would reach the rules on lost and late work. So news enters the outbox as in any meeting, and is only not offered before the first read. |
| The carrier uploads all photos | It may have no room, and a 3 MB photo shows no receipt for 48 s at 0.5 Mbit/s. So every holder uploads, under the replicas' reservations, and the carrier only starts first. |
| A leader that assigns spaces | It would learn who shares what. With tickets, each tells a space only to its members, and nobody decides for another. |

Text goes up from one tablet because a crew's bundles need each other 21 meetings deep, and each step between two uploaders costs a round trip.
The carrier is the sync's own bulk, on its own link. So no tablet goes online unasked, and the next one can take over with no handshake.

## Figures

From `fleet ship`, with nodes' routes at `congctl bbr initcwnd 100` and a shared local network of 100 Mbit/s. Tablets open and find each other inside the timed wait, all in one process.
**These are single runs on 32 cores under a load of 60 to 150, taken as the code changed, and not three alternating runs.** Each row has every such run since the second failure below was mended, but for two with a profiler. Seconds until the last tablet is up to date:

| Crew, link | 0.5.0 | Target | With a carrier, oldest first |
| --- | --: | --: | --- |
| 8, port | 7.5 | 3.6 | 6.1, 6.1, 5.1. The first version took 4.1 under half the load. |
| 8, satellite | 28 | 11.3 | 11.1, 10.3 |
| 24, port | 35 | 9.5 | 20.7, 13.7, 19.7. At 1,000 Mbit/s: 11.8 |
| 24, satellite | 250 | 22.5 | 26.0, 71, 28.3 |
| 8 uneven; 5 and 20 Mbit/s, 0.5% loss | 21.4 | 8.3 | 8.3 |
| 8 uneven, over a minute | 3.6 | 5.5 | 2.9, 2.7 |
| 2; 0.5 and 2 Mbit/s, 700 ms | 29.7 | 32.4 | 29.1 |
| 8 with a voyage's photos; their text | 21.9; 21.7 | 24.1; 4.2 | 19.3; 5.2 |
| 8 with little in common | 3.1, 3.3 | No slower | 3.5, 4.3, 4.2, 4.2 while private photos waited for shared text; then 3.3, 3.0, 3.2 |

On that machine only the crew of 8 by satellite met its target. [On a quiet one](where-the-time-goes.md#a-crew-on-its-link-before-and-after-the-carrier), all but the crew of 24 in port did. The crew of 24 uses 36 to 55 CPU-seconds, against 25 without a carrier on quieter cores; I did not get a profile.
In its slow runs, starved riders left a sound carrier, or several carried at once (71 s, after which ties went by address). In the simulation each item and part crosses the link exactly once.

## What failed

- **Patience of 2 s and two round trips dropped every honest carrier by satellite.** Through TCP's slow start its first whole item or receipt came after more than 3 s. Three carriers fell in turn, and the crew of 8 took 21 s, with twice its bytes up.
  A carrier's word that its link is busy now buys eight round trips, and the same run took 16 s. So a liar who feigns work costs six round trips more than one who does not. I found no proof of work that is finer than a receipt.
- **A deputy counted its riders' items as its carrier's progress.** It stayed with a liar while its riders gave up on it, and the crew took 27 s in the simulation, against 5.
- **A rider's new photos went up without an offer,** since "nobody else can have them". A shipmate had them, and reserved them: 44 MB went up for 30.
- **Two tablets that dial each other at once have two links.** Reading tickets from the first had four tablets carry at once. Each note now has a version.
- **Tablets that heard nobody within a second went alone.** With 552 handshakes on busy cores, ten of 24 did, and 62 MB came down. They now dial four at a time in one order, begin at the first ticket that they hear, and stay while links are opening.
- **Giving up on a slow rider made it give up on the carrier.** Its work is now still taken, but nobody waits for it.
- **Photos on the ship's network held text up for 4.5 s,** and riders' work queued behind the news. Until its text is done a rider takes 4 MiB of photos at most, and news waits up to 1.5 s for the gathering.

## A bad carrier's cost

A carrier whose link stalled cost 2 s and 3.5 round trips, and one that feigned work eight. These are simulated seconds over a sound carrier's time, at 600 ms with jitter, where 3.5 are allowed:

| Each with those above it | Stalls in mid-sync | Dawdles | Feigns work |
| --- | --: | --: | --: |
| "Busy" buys eight round trips only after a delivery, and an idle carrier gets one | 4.6 | 3.2 | 3.8 |
| The round trips are timed from 1.2 s on | 3.7 | 2.8 | 3.5 |
| "Busy" lapses sooner, and the next carrier waits a moment for its riders, and so offers once | 3.3 | 2.8 | 2.4 |

Other dice gave a dawdler 4.8, since "last seen busy" began at 0 on a clock that may start anywhere. With that mended, six sets of dice gave 3.1 to 3.6, 1.7 to 2.3 and 1.9 to 2.7. So a stall in mid-sync keeps the bound on average, and not in every run.

**A liar that delivers something first still gets eight round trips,** and one that trickles is never dropped. On a far link that loses packets, an honest carrier's item of 256 KB may take ten, and a rider cannot tell the two apart.
We considered asking the carrier's gateway how many bytes it has moved. That takes a new message, and a liar can move junk.

## The goal, on a quiet machine

One run each of `fleet ship` on 32 AMD EPYC cores, with several cases side by side on 4 to 16 cores each. **They are not three alternating runs.** The local network has 100 Mbit/s. Every check passed.
Each cell has the seconds until the last is up to date, and the goal. The crews of 24 on near links had the authors' lead, below, and Cubic on the nodes.

| Crew | 30 and 100 Mbit/s, 60 ms | 5 and 20, 60 ms, 0.5% loss | 0.5 and 2, 700 ms |
| --- | --: | --: | --: |
| 2 | 1.4; 3.1 | 2.9; 4.9 | 27.9; 32.4 |
| 2, with 10 MB of news | | **10.3**; 7.9 | |
| 8 | | 6.6; 8.7 | 56.2; 70.0 |
| 8, uneven | 3.4; 3.7 | 7.7; 8.3 | 52.9; 66.5 |
| The same, over a minute | | 4.6; 8.3 | |
| 8, with a voyage's photos | 7.1; 9.9 | 40.6; 45.4 | |
| Their text | 3.0; 3.2 | 3.8; 5.6 | |
| 24 | **11.4**; 5.7 | 18.4; 20.4 | |
| 40 | **29.6**; 8.5 | | |

- In port the crew of 8 took 3.7 s, and that of 24 took 11.3, or 9.0 on a local network of 1,000 Mbit/s. By satellite they took 11.0 and 21.6. At 600 ms with 0.5% loss the crew of 8 took **27.5** s for a goal of 15.4: its upload is one Cubic flow.
- A crew with little in common took 3.2 s, and 2.9 with no local network. 0.5.0 took 3.1 to 3.3, on another machine.
- **The crew of 40 falls apart on a shared 100 Mbit/s.** The local network carried 331 MB, riders left their carrier, and 26 times the distinct bytes came down. At 1,000 Mbit/s they stayed, and took 14.7 s, with 171 s of CPU on 16 cores. We did not trace either.

**What the local network carries.** We guessed that riders were sent what they had. They are not: of 123 MB in `crew-24.json`, 107 were items and parts that each had asked for, which take 9 s at 100 Mbit/s. So 0.28 of 0.5.0's time is out of reach there.
The replicas' logs were 7.2 MB, and are now a quarter of that, as prefixes of ids. Receipts, requests, trees, listings and boardings are 1 to 2 MB each.

**News came twice** in 2 of 4 traced runs. After a voyage all three replicas answer, and if the one that streams was last, the carrier had already asked the others for the same items. It now waits for that answer while bytes arrive.

**The authors' lead.** One Cubic flow fills two thirds of 5 Mbit/s at 0.5% loss. With each author sending its own photos, the crew of 24 took 18.4 s there against 23.8. But the photos' crew took 8.5 against 7.1 on the fast link, and small crews gained nothing.
So it applies only after 2 MiB of text, which the crew of 24 has and the others have not. That threshold was added after these runs.

## Where the limit lies

- **The ship's own network.** The carrier sends each rider all that it lacks, 5 MB each in `crew-24.json`. That is 120 MB, or 10 s of a shared 100 Mbit/s. Only multicast, or riders that pass on over a switch, could lower it.
- **One TCP flow.** Text goes up on one connection, through one slow start and with one flow's share under loss.
- A carrier that dies holds its photos' reservations until the replica hands them over.
- A space that was granted during the voyage, or is still joining, is downloaded by each tablet. So are photos beyond the carrier's budget, and pushes to tablets that are already online.
- A rider's own leased read still takes a round trip after the carrier's last listing.
