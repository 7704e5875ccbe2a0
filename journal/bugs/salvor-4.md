# salvor-4: a tablet that was told of a loss frees the last copy

Status: fixed.

**Found** by a tester, with `salvor-4-a-tablet-told-of-a-loss-frees-the-last-copy.py`. Two of three nodes are declared lost. The author's sync says so, and the author then frees the space, with a report that only those two had.

**Cause.** A device deletes nothing on an earlier word once it has heard of a new generation. An accepted loss left the generation as it was.

**Fix and cost.** [An accepted loss begins a generation](../accepted-losses.md).

**Test.** `AcceptedLossStoriesTest.aDeviceThatHearsOfItKnowsThatItMayHoldTheLastCopy`.
