# salvor-1: a courier's photo stays saved after an accepted loss

Status: fixed.

**Found** by a tester, with `salvor-1-a-couriers-photo-stays-saved-after-an-accepted-loss.py`. The photo that a courier had saved is lost with two nodes. The ship calls it saved, and leaves it out of every later file.

**Cause.** A photo goes into files again only after receipts of a later generation. An accepted loss left the generation as it was.

**Fix and cost.** [An accepted loss begins a generation](../accepted-losses.md).

**Test.** `AcceptedLossStoriesTest.aDeviceThatHearsOfItKnowsThatItMayHoldTheLastCopy` shows that the generation reaches devices. The tests of restores show the rest.
