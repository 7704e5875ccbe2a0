# core-9: a tablet on a good link waited for a shipmate on a bad one

Status: fixed.

Found by the tester of the core. Shipmates reserve what they upload, on the assumption that they share one link. A holder that trickles never loses its share, so a
tablet with a good link of its own stood still for minutes.

**Fix.** `LinkTrial`: a device that has only waited for 10 s times a query of 32 KiB. If its link is four times as fast as its shipmates' work arrives, it cannot be the same link,
and the device sends everything itself. It looks again after 20 s, 40 s and so on.

Rejected: a bound on the whole wait, which on a shared thin link makes everyone send everything; and a trial with real chunks, which costs each waiter a duplicate.

**What failed.** At first the trial also ran when nothing was arriving. A holder that had dropped out then made all five others take over at once, and an existing
test took 25 s in place of under 20. That case is left to the replica, which hands the share to one device.

Cost: 32 KiB up for each trial.

Test: `CrewStoriesTest.aTabletWithAGoodLinkOfItsOwnDoesNotWaitForAShipmatesBadOne`. It took 184 simulated seconds without the fix.
