# device-7: salvage dropped an unsent revocation without a word

Status: fixed. It came with a fix that stopped writing revocations into the directory, from which a sync used to make them again.

Found by the tester of device fixes. One bit flipped in the only row of a revocation that had no ack. Salvage deleted it like any row, the administrator was "up to date", and the thief read on.

**Fix.** The row that marks an entry as unacked now holds a copy of it, and salvage makes the entry again from that. A damaged mark is made again from its key; my test showed that salvage
dropped those too. Only if no copy is left does salvage ask for the revocation to be repeated. The tester proposed just that note.

Test: `SalvageTest.anUnsentRevocationOutlivesEitherOfItsRows`, which I saw fail first.
