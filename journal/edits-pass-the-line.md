# Live edits while the whole fleet returns

**Problem.** A live edit took no place in a gateway's line, but only once its device had been admitted. After an outage no device has been, so an edit waited as long as a voyage's backlog.
Three more ways into the line were found by reading: an editor's renewal offers more than eight ids, and so counted as bulk; a standby link stands in line too; and an edit waited for any whole sync that moved under 32 KiB, however slow.

| Option | Verdict |
| --- | --- |
| A smaller window of uploads between nodes | [Tried before](thaws-and-live-edits.md). It does nothing for a device that is in line, and slows those who return. |
| An editor's whole sync goes first, as after a broken link | On paper. It puts 17 spaces' downloads ahead of the line for one edit, and cannot help a device that is already standing in it. |
| The gateway passes every small `Put` | On paper. A backlog's offers are small too, so 20,000 devices' queries and reservations would skip the line. |
| Start the sync again at each edit | On paper. The gateway would hold, and later serve, a stale read for each. |
| **The device marks the upload as live if all its unsaved work fits one light frame. The gateway sends that on at once, and a shard takes it first.** | Kept. Nothing is throttled, so those who return wait no longer. |

Edits that are made meanwhile join the slow sync's own round, by the code that already overtook bulk on the standby link. Gateways of 0.5.0 ignore the mark. A device that lies about it gains what it could by staying online, within the same allowance.

What it cannot shorten: a reader's lease on the edited space, and the bytes ahead of it on a link between nodes. A device with more than 14 KiB unsaved waits its turn, and so do its new edits, which need that work.

In the simulation, with every line standing for 20 s, thirteen edits in a row are each saved within 0.7 s.

## The goal is missed

`return-small.json` was cut to 1,200 devices, 90 of them editing, with an outage of 12 s and 45 s of edits. It ran on four cold servers of one core, alternately, on a 32-core VM that ran nothing else. No run that ended had a violation.

| | a7e98f79 | ac67076c |
| --- | --- | --- |
| Live edits from the tenth second, p50, s | 6.1, 4.6, 4.3 | 4.2, **26.6** |
| Their p99, s | 24.7, 20.8, 19.4 | 20.2, **48.4** |
| Their p50 in the first five seconds, s | 13.1, 8.9, 8.6 | 3.0, 1.7 |
| Up to date from the servers' start, p99, s | 50, 44, 48 | 49, **69** |

The third run of the new code was cut off at 170 s, while the VM waited 1,255 s of CPU time for its host.

So the line held edits only until the servers filled. After that the queue is behind the gateways: a device waited 1 to 2 s for each admission, but a receipt took 1.1 s on average, and so did a lease that held one up.
Nearly no first sync ended for 25 s, and then they ended in a rush, which suggests that far too many run at once. A sync takes a place only while it awaits a reply, and an online device's renewals and confirmations take none. That is the next thing to try, then a link between nodes for what is urgent.

In the bad run nothing at all ended from second 18, just after the kill, to second 48. The cause was [found later](crowds.md). An earlier run of the old code on a busy machine paused likewise until second 47, so it need not be new.
