# salvor-3: a revoked tablet's saved report is held after an accepted loss

Status: fixed.

**Found** by a tester, with `salvor-3-a-revoked-tablets-saved-report-is-held-after-an-accepted-loss.py`. A shipmate uploads the lost report again after its author was revoked. It is held on every device, and the shipmate accuses the host.

**Cause.** Receipts prove such work timely, and excuse the host, only across a generation. An accepted loss left the generation as it was.

**Fix and cost.** [An accepted loss begins a generation](../accepted-losses.md).

**Test.** `AcceptedLossStoriesTest.aDeviceThatHearsOfItKnowsThatItMayHoldTheLastCopy` shows that the generation reaches devices. The tests of restores show the rest.
