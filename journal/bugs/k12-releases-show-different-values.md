# K12: two releases show different values for the same changes

Status: partly fixed, and closed: no release with other rules [runs beside this one](../one-earlier-release.md).

**Found by** a reader of the project's own record, whose script showed `bdeep ` on 0.1.0 and `bdeep dent` on 0.2.0, both up to date.

**Cause.** 0.2.0 changed what changes mean within the old kinds. This release changes more.

**Fix.** An earlier release cannot be changed, but it stops at a kind that it does not know. So bundles and founding records have new kinds. That leaves a space in which only old
devices write and a new one reads; there the first new member to sync adds an Upgrade record, which a reader may make. Device stores and node stores are also marked, since 0.2.0 would take the new kinds in
its own store for damage, and delete them.

**Ways that were weighed and dropped.**

- A record only "where the two would differ", as the report proposed. Only a new device that reads that very document can tell, and the old one may be told "up to date" before that.
- Nodes that refuse old devices. It is simpler, but nodes are upgraded first, so all tablets would stop on that day, also in spaces where all are old and agree.
- Adding the record when a store is first opened. Every tablet that is upgraded at sea would add one. It is added only after a read of the whole space from the cluster.

No later record needs the Upgrade record, so an old tablet still learns of removals.

**Cost.** Once one member of a space has upgraded, the others must, to see new work there. Their own work is still saved. Nodes must be upgraded first.

**Left.** An upgraded device that only reads, and has met only shipmates, has told nobody yet. A script showed it: a tablet on 0.1.0 is up to date with `bdeep `, while the upgraded one shows `bdeep dent`.

**Test.** `release/mixed-fleet`, which CI runs with the real 0.1.0 and 0.2.0. It used to demand that both versions sync, and now demands the stop. The report's script has an old tablet sync with
success after new ones wrote, which is what must no longer happen, so it ends as inconclusive.
