# photos-2: a removal in mid-sync was reported as damage

One run of `ChaosTest.promisesHoldWhileNodesRebootBesideADeadOne` failed in two ways.

**A sync with a shipmate said that the source had no readable copy of a photo.** The record shows that the shipmate learnt of this device's removal 11 ms earlier, during that sync, so it refused the parts.
A refused attachment is now left for later, like one that the shipmate lacks. A sync with a shipmate promises neither. `PhotoStoriesTest` has the case, which failed before.

**The dead node was never fenced.** The logs show that it was killed 0.2 s after the first backups had restarted all three nodes. Three voters that have all restarted decide nothing until they have met, as the manual says.
So the cluster was right to wait. The scenario now begins once the voters are ready, and fails if they never are. Its demands are the same.
