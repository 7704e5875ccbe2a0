# page-1, page-2: News waited behind photos

Status: fixed for a device that stays online, but for the waits under "Left".

While photos moved, a row said *Saved* over unsent work, the list and searches stood still, and an erased report could be read and typed in.
On a link of 1 MB/s that lasted 55 to 112 s (from a study that the project was given, not our own).

## Two causes

1. **Listeners waited for any sync that moved data,** to spare a large first download the cost of indexing. That rule is older than syncs that move photos for an hour.
2. **An online device read nothing during a transfer.** It took pushed bundles, but left an access record, such as an erasure, to the next whole sync. Nothing confirmed a push, and in a download every push and ack stood behind a window of 3 MiB.

## Options

| Option | Verdict |
| --- | --- |
| End the round at any news, and go back to "text first" | Not built. Each time it would throw away a window of photos, so one shipmate who types would starve them. |
| Smaller windows | Not built. They cost throughput on long links, and would still leave access records to the next round. |
| Photos on a link of their own, with the sync on the first | Not built. It is the cleanest, but it changes what completes a sync, and so what proves "up to date". |
| Poll a quorum on the standby link | Not built. A device with 17 spaces would spend kilobytes a second on a thin link. |
| **Watch and read on the standby link** | Chosen. Edits already overtook there. It stores and vouches as a partial sync does, and completes nothing. |

`Overtaking` now has a reading half beside its sending half, which also sends access records. Listeners rest for four times what they last cost, up to 0.3 s, while a sync runs. I did not time what that costs a first download with the app open.

## What the random test found

`BesidePhotosStoriesTest` has three online devices, and shuffles edits and an erasure into a transfer of 25 MB at 1 MB/s, with a round trip of 40 ms. Times are simulated, from the edit to its being saved on the slow device.

| Step | Worst wait | Why |
| --- | --- | --- |
| Reading on the standby link | 3.1 s | A partial sync still sent the user's edits on the first link, where their acks stood behind its photos. It now leaves them to the standby. |
| With that | 3.2 s | An edit that was sealed as a sync began had the same fate, and up to 4 MiB of photos came unasked behind the text. The standby now offers such bundles too, and a device that is kept up asks for no parts with the text. |
| With both, 64 seeds | One of about 640 waits took 2.5 s, and the next longest 0.8 s | See below. |

Usually the user's edit takes 0.12 s, a shipmate's 0.25 s and an erasure 0.3 to 0.7 s.

`BesidePhotosTest` keeps 80 MB moving at 1 Mbit/s under a real browser, in four ways. All four failed without the fix. One found that the page said "Up to date" with no word of the photos that it was fetching.

## Left

- A sync that is called once, with no lasting connection, hears of nothing new while it downloads photos. While it uploads, it reads once a second as before.
- A shipmate's edit can wait up to 3 s just after an erasure, when a whole sync begins in the midst of a download. Of 50 seeds that download while online, 49 and 177 show it, with 2.5 and 2.8 s. In the trace of the first, the standby link reads nothing meanwhile.
  I blamed the photos that an interrupted sync leaves in the link, and then those that come unasked with the text. A fix for each left those seeds failing, and neither was kept. `ClusterSync.hasReadText` was the next suspect, and is true for most of the wait.
  A trace of each round shows that the first guess was right. The new sync's rounds wait behind the abandoned photos, but have asked for none, so they are not overtaken.
  With a trial that lets the standby read beside any round that receives bodies which no call awaits, both seeds and the test's eight pass. It is not in the code: after an interrupted download of text it would fetch that text twice. It should apply only if the interrupted sync had read its text.
- A revocation, in or out, still waits for the round's end.
- Rounds of photos are overtaken without limit, so a user who takes them faster than the link carries them never sees "Up to date".
