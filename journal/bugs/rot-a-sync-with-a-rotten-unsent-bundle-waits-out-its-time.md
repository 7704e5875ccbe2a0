# A sync with a rotten unsent bundle waited out its time

**Found** in the tests' timings: one took 121 s, since its sync told of the salvage only when it timed out.

**Cause.** A pass gave up on lasting damage only once the outbox was empty, and a damaged bundle never leaves it.

**Fix.** `Pass.unsendableWork` ends the sync after four rounds in a row that read everything, had no trouble but damage on this device, and left the same work unsent.

**Cost.** A disk fault that lasts a few seconds now takes a second sync. It still waits while a replica is out of reach, which may have the copy, and a sync that stays online goes on.

**Test.** `SalvagedWorkTest.aRottenUnsentBundleCostsOnlyItsOwnEdits` now also forbids the timeout. It failed before, and takes 7 s.
