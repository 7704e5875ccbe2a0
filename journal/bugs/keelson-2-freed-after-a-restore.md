# keelson-2: a space was freed after a restore, with the only copy of a report

**Status: fixed.** By its code, 0.5.0 has it too.

A tablet heard of a restore in a sync that could not read one space, and then freed that space. The host had lost its report, so that was the only copy.
Freeing asked only whether some complete sync had once covered the work. A tester met it with a stopped partition, beside which a device can now work for long, but any failed sync would do.

A revoked device's erasure already asked `Restores.anySinceLastSync`. Freeing now asks too, and is refused until a complete sync. The story in `SavedStoriesTest` failed before.
Noting which spaces have been read since the restore would refuse less, but needs a new row for each. The price is that a tablet whose disk is too full to finish a sync must first free photos instead.

`space erase` by a removed device that is not revoked had the same fault, which a script showed on real processes: it erased while its own sync said that the space's changes could not be saved. It now asks the same question, and a second story failed before.
A removed tablet that is itself put back from a copy was sound. It refused to erase before it knew of the removal and after an access-only sync, and what it erased after a whole sync could be admitted.
