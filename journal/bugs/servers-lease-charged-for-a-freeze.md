# A reader paid for the time that a server stood still

Status: fixed.

**Found by** `port-busy.json` at full size, where a few live edits waited 16 s.

**Cause.** A device is charged for the time that its lease holds up a receipt, and that time ran until the node ended the lease. A node that froze for 15 s
charged 15 s, against a burst of 12, and so refused that device's reads for 30 s more. With a second node dead, the device had no quorum.

**Fix.** `Leases` charges only until the lease was due to expire. [The journal](../faults-in-a-storm.md) has the search.

**Test.** `LiveEditStoriesTest.aReaderDoesNotPayForTheTimeThatAServerStoodStillUnderItsLease`.
