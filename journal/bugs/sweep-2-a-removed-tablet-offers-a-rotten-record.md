# sweep-2: a tablet offered a rotten record for ever

Status: fixed.

I found it in a sweep of the simulation, at seed 100,031,330. It has not been shown on the real programs.

**How it showed.** A tablet got a shipmate's access record, and its copy rotted. Each sync offered the record, got no receipt, and ran out of time, though all three replicas had it. Nothing was lost.

**My first guess was wrong.** The tablet is removed from that space in the trace, so I blamed that, and proposed to let receipts for an id clear the outbox. They already did.

**Cause.** The tablet never got its grant, which had rotted on the shipmate. To the replicas it was a stranger, and they told a stranger nothing about an id: it had to show the item. The tablet also took the record for one
that it could fetch again, in a space that it does not read.

**Options.**

- Drop an unreadable entry from the outbox. The device cannot tell whether it was its own unsent work.
- Count a receipt for a later record as one for what that needs. It ends this seed, but not one in which the last record rots.
- **Chosen:** a replica signs a receipt for an access record that it holds, to any enrolled device that names its id. It would sign the same for the record's bytes. Such a device could already learn that an id is stored, by uploading a record that needs it.
  Bundles and parts stay hidden from strangers.

If the servers lack the record too, the sync still fails and names `device salvage`. That is unsent work which nobody can read.

The seed passes with the fix. `SavedStoriesTest.aCarriedRecordThatRotsIsAckedByItsIdThoughTheCarriersGrantNeverCame` is the story without a seed.
