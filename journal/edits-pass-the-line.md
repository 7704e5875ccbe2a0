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
On one busy machine the devices' cores fill before the servers', so two small runs there (p99 42 s, before and after) measured only the simulator.
