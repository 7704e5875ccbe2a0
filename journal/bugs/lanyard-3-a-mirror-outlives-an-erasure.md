# lanyard-3: what a restore left only on the mirror outlives an erasure

Status: fixed since, as [ledger7-9](ledger7-9.md). What follows is why it was first left.

A restore took an edit and a photo from the cluster, and their author stayed at sea. Their document was erased, and the mirror kept both.

**Cause.** An erasure lists the items that the administrator's device has, and the mirror deletes only what the recovery key lists.

**Why it stays.** The mirror could delete by document, but would then destroy what nobody has seen or confirmed, from its only copy. It could give the items back, but it writes nothing to the cluster, which the threat model relies on.
Once the author syncs, or a cluster is founded from the mirror, the items are held and the next plan lists them. Otherwise a new mirror is the remedy, as [the guide](../../docs/guides/erasure.md#what-erasure-cannot-reach) now says.
