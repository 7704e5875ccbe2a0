# yard-5: passing read errors were called a loss, and sent users to salvage

Status: fixed.

**Found by** the tester of servers, as a lead in a recorded run. While reads failed on all nodes, that tester counted 34 warnings that "the host lacks data", and one sync that failed with "damaged everywhere"
and advised `device salvage`. Nothing was damaged. I showed it in the simulation, and not again on real processes.

**Causes.**

1. A replica marks what it fails to read. It read that again for a reader, but not for an offer, so it went on calling an item missing after the fault had passed. The device then recorded a loss.
2. Its reply to an offer did not tell "cannot read" from "never heard of".
3. A device that could fetch a chunk from no replica advised a salvage, though it had no unsent work.

**Fix.** A replica reads a marked object again before it answers an offer, and names what still fails (`Stored.unreadable_items`). Unless a quorum truly lacks the item, the warning says that the host
cannot read it just now. A sync that gets no copy says just that, and advises a salvage only if the space has unsent work.

**Kept.** While the errors last, nobody can tell them from a bad sector. So the device still warns, uploads again, and returns its receipts in `losses`. Nodes of 0.2.0 name nothing, and get the old warning.

**Cost.** One more lookup for each offered id, only on a replica that has damage.

**Tests.** Three in `DamageStoriesTest`, which I saw fail first: `readErrorsThatHavePassedRaiseNoAlarm`, `aHostThatCannotReadJustNowIsNotSaidToLackAnything` and `aDeviceWithNoUnsentWorkIsNotSentToSalvageByTheHostsReadErrors`.
