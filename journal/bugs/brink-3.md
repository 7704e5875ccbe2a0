# brink-3: slow fsyncs make nodes give up their proofs

Status: fixed.

**Found** by a tester, with `brink-3-after-slow-disks-one-death-stops-partitions-for-good.py`. With fsyncs of seconds no note is taken within its lease.

**Cause.** The timer of [plumbline-4](plumbline-4.md) took slowness for absence.

**Fix.** That timer is deleted. See [only a fact ends a lineage](../only-facts-end-a-lineage.md).

**Test.** The simulation's seeds from 250,000,000 have fsyncs of 2 s, and the check "lineage".

**Cost.** As for plumbline-4.
