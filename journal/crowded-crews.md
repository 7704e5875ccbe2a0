# Crews that fill their own network, and flows that cannot fill the link

[The carrier](carrier.md) left three misses: large crews on a fast link, a crew by satellite with loss, and a stalled carrier behind an accelerator (gasket-1).
All figures are from `fleet ship`, with a local network of 100 Mbit/s. "Before" is 569d5f59.

## Large crews

A trace of every frame showed the local network full from the first second to the last. Each rider lacks 5 MB in a crew of 24, and 9 in one of 40: **10 s and 30 s of that network, whoever sends them.**

| Option | Verdict |
| --- | --- |
| Riders pass bytes on | No gain. The rig's network is one channel, as Wi-Fi is, so each delivery crosses it once. Not built. |
| Multicast | It would reach the floor in the rig. Real Wi-Fi sends it slowly and without retries, so the gain would be the rig's. Not built. |
| Deflate | We guessed that bundles' headers repeat. Sampled frames shrank by 3 to 12%, which is 5% of all bytes, for 20 ms a megabyte. Not built. |
| Fewer ids | Receipts, logs, trees, requests and boardings are 11 of 120 MB, in five kinds of message. Not built. |
| **Riders also fetch from the cluster, while the link has room** | Chosen. It gives up "each byte once", but only for a rider whose requests queue for 2 s, on a near link that is not metered. |

A rider now keeps its share of 4 MB asked for, in requests of 128 KB, text first. So receipts no longer wait seconds behind its own download, and the last request in line can go to a replica instead.
Whatever that does not supply in time returns to the carrier. News waits 0.6 s for the gathering, not 1.5.

Three alternating runs on a quiet machine of 32 cores, two cases at a time. Seconds until the last is up to date, and MB down:

| | Goal | Before | Fetching whenever the link has room (96c99d66) | **Only after the upload** |
| --- | --: | --- | --- | --- |
| 40; 30 and 100 Mbit/s | 8.5 | 36.6, 34.6, 35.0, 34.4, 31.0, 34.5; 9 to 141 | 21.6, 23.7, 21.7; 171 to 181 | 23.9, 24.2, 24.8; 139 to 158 |
| 24; the same | 5.7 | 11.1, 10.8, 11.6, 10.8, 10.9, 10.8; 4.4 | 7.6, 7.5, 7.8; 45 to 50 | 8.4, 7.7, 8.3; 35 to 43 |
| 24; port | 11.6 | 11.0, 10.8, 12.0, 10.9, 10.8, 10.5; 4.5 | 10.4, 10.8, 9.9; 12 to 15 | 10.8, 10.5, 10.8; 7 to 9 |
| 8; port | 5.7 | 3.4 to 3.5 | 3.6, 3.3, 3.4 | 3.4, 3.4, 3.5 |

One of the old runs of 40 failed a check, and its details were not kept. On busy cores 3 of 4 more did: riders were up to date with a photo still to fetch. None of ten runs on this link has since.
We suppose, but did not trace, that they had its header from the carrier before its late author had uploaded it. That would break no promise, and nothing here rules it out.
The changes for far links, below, came after these runs.
**The quicker column was given up** since a crew of 24 on 5 and 20 Mbit/s with 0.5% loss took 23 s twice, and downloaded its news seven times. Before, it took 19 and 24, and now 19 and 22. An upload that loses packets leaves no queue, so the link looked free, and the download's queue then slowed that upload.

**The limit.** Both paths together carry 24 MB a second, so 24 tablets need 5 s and 40 need 15, after a second to meet. The goal counts only the ship's link, and is out of reach on this network.
In port the crew of 24 takes 0.30 of 0.5.0's time, where we wanted 0.28: its upload has the link until the local network is nearly done.

## Honest carriers that were dropped

| Cause | Rule |
| --- | --- |
| On a full local network a round trip takes 0.2 to 0.4 s, and a rider needs five before its first item. | Waits run twenty times slower while the quickest of up to three bystanders takes 100 ms to answer. The carrier's own answers do not count, since it could delay them. |
| By satellite the first receipt came after four round trips, which is all that a carrier got. One lost packet dropped it. | Its first frame in each space has one item. With loss, 6 of 18 runs lost it before, and 2 of 31 after. |
| gasket-1: every round trip looked queued, so a stalled carrier had 30 s. | The usual round trip is the quickest reply, not the handshake. An idle carrier gets twelve times the longest queue seen. |

**Our first rule for gasket-1 was wrong.** It gave an idle carrier two queued round trips. At 0.5 Mbit/s an honest flow stalls for 4 to 5 s after it has overfilled the queue, and a crew of 24 then took 232 and 260 s on busy cores. One of 40 had not finished in 900.

**Starved cores still break a crew.** Under a load of 100 to 170, carriers spent 2 s on their boardings, or tickets were taken up to 2 s apart and many began alone. Crews of 24 on the thin link then took 210 to 275 s, before and after.

## One flow under loss

A device's upload is one Cubic flow, and Java cannot choose another. At 600 ms and 0.5% loss it settles at 60 to 110 KB a second.

| Option | Verdict |
| --- | --- |
| Stripe one link over several connections | The only cure for the text. It needs reassembly and new limits in the gateway. Not built. |
| Each rider sends a stretch of the text | A replica would have to keep bundles whose needs have not come. Not built. |
| Riders always send their photos at once | Their slow starts would end the carrier's early on a sound link. Not built. |
| **They do so once their round trips show no queue,** 4 MB in all | Chosen |

Eight tablets by satellite with 0.5% loss, on a busy machine, for a goal of 15.4 s:

| | Runs | Median | Range | Within the goal |
| --- | --: | --: | --: | --: |
| Before | 18 | 26 | 11.3 to 56 | 4 |
| After, as the rule changed | 31 | 17.4 | 12.0 to 38 | 12 |

**The goal is missed in most runs,** since the text alone takes 7 to 26 s. Without loss the crew takes 11.1 s, as before, though one run of three lost its carrier under a load of 120 and took 15.5.

Two round trips without a queue proved too little: a full link's queue also empties now and then, so on the thin link every rider sent in the end, and text took 130 s against 85. Round trips with a queue now count against.
The same count keeps riders from joining an upload that fills the link. With all 40 sending at 0.5 Mbit/s, that crew took 435 and 600 s, and in the slower run eight ended only "current as of". It now took 398, and before all this had not finished in 900.
Photos in the text's gaps are limited to what the link moves in one; that gained about 9 s of 115 for the text, in two runs each.

## The general goal

Mostly single runs, under a load of 30 to 160, as the code changed. Each cell has the wait and the goal, in seconds.

| Crew | 30 and 100 Mbit/s, 60 ms | 5 and 20, 60 ms, 0.5% loss | 0.5 and 2, 700 ms |
| --- | --: | --: | --: |
| 2 | 2.0; 3.1 | 3.0; 4.9 | 25; 32 |
| 8 | 3.2; 3.7 | 7.6; 8.7 | 56; 70 |
| 8, uneven | **4.0**; 3.7 | **8.7**; 8.3 | 55; 66 |
| The same, over a minute | 1.4; 3.7 | 4.4; 8.3 | 51; 66 |
| 8, with a voyage's photos | 7.2; 9.9 | 38; 45 | |
| Their text | 2.6; 3.2 | 3.3; 5.6 | |
| 24 | **8.1**; 5.7 | 19.0, **21.9**; 20.4 | 160 to 181; 187 |
| 40 | **24**; 8.5 | **46, 61**; 37.5 | **398**; 358 |

- On the thin link the text of 24 takes 97 to 116 s, where it took 84 to 92, for a goal of 100. Some riders' quickest round trip already stood in a queue, so we suppose that they still send early.
- A crew with little in common took 3.3, 3.3 and 3.7 s, in turn with 3.4, 3.3 and 2.9 before.
- A crew with no local network is unchanged, at 0.46 of 0.5.0's time. [Its download sets that](first-windows.md#bbr-or-cubic), and TCP's acks for it set the upload.

`ship-link/trial` stays. `fleet ship` times one sync, and cannot time edits beside photos or count an idle app's bytes.
