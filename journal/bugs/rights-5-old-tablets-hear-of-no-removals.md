# Older tablets no longer heard of removals

Status: fixed.

The tester of rights found this. After one revocation or demotion by an upgraded admin, an older tablet went on writing under a key that the thief had, and ignored `space remove --erase`.

**Cause.** Two earlier fixes gave removals new tags. Old releases cannot store those, and every later admin's record needs them.

**Fix.** A closing has the old tag again, and says what it is in the list of overruled ids, which old releases pass over. A revoked device gets a plain removal. The citing one follows only if it was an admin of the space.

After that one, old tablets still hear of no later removal there. I considered packing the revocation into ids too, but old nodes would then store records that new ones reject. It is part of [K11](k11-old-tablet-ignores-erase.md).

**Test.** `RemovalTest.earlierReleasesCanStoreAClosingAndTheRemovalOfARevokedWriter`. I saw it fail without the fix.
