# load-1: "Up to date" without a space that was granted again

Status: fixed. Found, with its cause, by a study that the project was given, not our own.

**How it showed.** A tablet is removed from a space, erases it, and is added again. Its next sync said "up to date" and had only the access records. No fault was needed.

**Cause.** Since 2e9d90e6 a round asks only for the access records of an erased space. That very read brings the new grant. `Pass` checked that no new space was wanted at the round's end, but not that no more of a space was.

**Fix.** `Download.covers` compares what a round asked with what a new round would ask, and a round that falls short is not the last.

| Option | Why not |
| --- | --- |
| The study's trial: look at the spaces that were read one by one | It misses those that a brief read found unchanged, while a shipmate brought the grant. |
| Always read an erased space in full | That is what 2e9d90e6 ended: a source that lacks the removal brings the documents back. |

**Why the simulation missed it.** Its administrator never granted a space twice, no device erased one, and its check of P4 excused a space for good once the device had seen a removal.
Now a grant that follows the removal makes the space due again, and seeds from 50,000,000 remove, erase and grant again. Of their first 300, 23 broke P4 before the fix, and none after it.
Another 18 failed by the check's own fault: it took a second download of an item for a late one.
