# fathom-1: empty stores inherited the confirmation of restored ones

**Found** by the tester of the core and the operator's tools.

**How it showed.** All three nodes were restored and confirmed. Before their first vote they started without the restored disks. A tablet was "up to date" with nothing, and `backup create` accepted the empty stores.

**Cause.** A confirmation lists stores by name. The name was in the node's folder, and nothing tied it to what was in `data/`.

**Fix.** A store that gets a name gets a label with that name too; an empty one gets it when it is made. A start or a confirmation that finds another label, or none, gives the store a new name. The label also lists the nodes that had left before the backup, so that list returns with the disk. It is deleted once the node has caught up.

**Wrong guesses.** Renaming only an empty `data/` misses a mount point on which an earlier start has made a store. Labelling only what `backup restore` makes misses a store that was copied back by hand.
The first attempt also dropped the missing store's last fsync when it renamed, so that store was not known on its return. That line is now kept from `restored`, but never from `unproven`, under which the node may have acked.

**Tests.** In `FsyncNoteTest`, all six cases of `aStoresNamePassesToNoOther` failed before. `noTwoStoresShareANameHoweverTheyAreSwapped` swaps disks at random.

**Cost.** A restored disk that returns after such a start gets a new name too, so two of them need `backup confirm` again.
