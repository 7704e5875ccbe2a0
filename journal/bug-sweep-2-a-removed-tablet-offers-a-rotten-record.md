# sweep-2: a removed tablet offers a rotten record for ever

Status: open. No fix has been tried.

I found it in the last sweep of the simulation, at seed 100,031,330, which fails at eb9187f8 too. It has not been shown on the real programs.

**How it shows.** A tablet gets a shipmate's record, its copy rots, and it is removed from that space. Each sync offers the record, all three replicas answer that they lack nothing, and the sync
runs out of time, naming the damage and `device salvage`. Nothing is lost. I did not check that a salvage ends it.

**Cause**, from the trace alone. A former member may not fetch a sound copy, and the record does not leave its outbox without one.

**To try.** Let receipts for an id take an item out of the outbox, though its body cannot be read.

**Script.** `known-bugs/run sweep-2`, which runs that seed.
