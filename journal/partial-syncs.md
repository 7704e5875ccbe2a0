# Live edits and pushes without a whole sync

**Problem.** Background sync ran a leased read of all spaces after each edit, and again 0.5 to 5 s after each push. A subscriber did so after
each push that lacked its item. Leases hold up other devices' receipts. And every push came twice, once over each link. An earlier
study put the two at 12 and 8 ms of 175 ms of server CPU a device; those figures are not ours.

## Partial syncs

A partial sync is one round with no lease: puts, and a quorum read of the spaces with news. It never says "up to date", so P4 does not bind it.
It has one answer to everything unusual, which is to end and leave it to a whole sync. We chose that over turning into a whole sync in
place, because the work after a whole sync, such as erasing a space, belongs to the caller.

A bare `Get` of the pushed item would be cheaper than a read. But the item would still need two replicas' word to count as saved, and the read gives both.

The round still compares the list of revocations with the gateway's, so a device that is editing learns of one as soon as before. Whole syncs keep their
own timer, which steady edits do not put off.

## One copy of each push

| Option | Verdict |
| --- | --- |
| The standby watches nothing | A follower behind a frozen gateway waits for the whole freeze; see [the standby link](standby-link.md). |
| It gets ids once a second | A device's spaces lie on about nine nodes, each with one or two pushes a second, so this saves half at best. Argued, not built. |
| **Its replica holds the push, and drops it once the nodes on the first path have spoken** | Busy nodes talk all the time, so that costs nothing in a storm. |

The first version pinged any node that had said nothing for 20 ms. In a cluster that is not busy, that is about as many frames as the pushes
that it spares. It now pings only once a node has been quiet for 140 ms, so pushes in the first moments of a freeze wait up to 190 ms, and later ones 50.
`StandbyStoriesTest` keeps its limit of 200 ms from an edit to the follower's store.

Silence shows neither a first link that has died on the way nor a stalled disk. So the standby is also told one id every 10 s by each replica, and a device that lacks it reads that space.

## Figures

The workload and machine are those of [the tablet's CPU](tablet-cpu.md), with one run each and no violation. Counts are for each arriving device.
Waits and CPU on that machine vary by more than these differences. The last two runs had the first version's pings.

| Version | Frames that servers received | Their MB | Answers | Leases | Receipts that a lease held up |
| --- | --: | --: | --: | --: | --: |
| Neither change, on a machine that was busier | 350 | 1.50 | 13.3 | 12.4 | 11.6 |
| Partial syncs after bare pushes | 369 | 1.61 | 12.7 | 9.7 | 7.0 |
| And each push once (68ad476b) | 360 | 1.53 | 12.7 | 9.8 | 6.6 |
| And live devices in the background | 341 | 1.40 | 27.6 | 6.3 | 3.2 |

The first row's servers also had an older data path, so only its leases compare. Background sync doubles the answers, since it confirms
pushes twice a second, which a subscriber never does. The old background sync was not run on this workload.

On a quiet 32-core machine, with the final pings, seed 7141 and one run each, neither with a violation:

| Workload | Server CPU, ms | Device CPU, ms | Live ack, p99, ms | To a follower's store, p99, ms |
| --- | --: | --: | --: | --: |
| `busy-small.json` | 135 | 613 | 571 | 527 |
| `busy-small-background.json` | 126 | 608 | 515 | 440 |
