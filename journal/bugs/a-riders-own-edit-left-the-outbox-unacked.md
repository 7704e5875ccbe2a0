# A rider's own edit left its outbox with no ack

Status: fixed.

**Found** by the simulation's seed 1300000005, once a refusal of new names had shifted its story. The edit was on two disks and saved, but the rider's listener never heard of an ack.

**Cause.** Receipts that cannot count yet are kept until the next read. Those that a carrier passed on were dropped instead, while their items were still presumed. The next read then took the rider's own bundle for a shipmate's, and retired it on the listing alone.

**Fix.** `Acks.ackedElsewhere` keeps such receipts as `Acks.acked` does.

**Test.** That seed, in `SimulationTest`, which failed without the fix.

**Cost.** None.
