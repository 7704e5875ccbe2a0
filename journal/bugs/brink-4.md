# brink-4: many spaces crashed small nodes, again and again

**Found** by the tester of the system's limits, with `brink-4-many-spaces-crash-small-nodes-again-and-again.py`. One sync of 16,000 spaces killed every node with 256 MB, and again after each restart.

**Cause.** Each partition kept the rights of 1,024 spaces, whatever their size, and 1,024 open spaces. With 66 partitions that is 67,584 of each.

**Fix.** A shard's partitions share one `RightsCache`, weighed by records, and one `StoreMemory`, which divides a number of open spaces among them. Both are shares of the node's buffers, and so of its heap. The mirror has the same two.

A directory of 40,000 devices can outweigh the whole cache. It would then be read again after every other space, so no entry is charged more than an eighth. The cache can thus exceed its share by its few largest spaces.

**Wrong guess.** The test still found 358 open spaces where 256 were allowed. I took it that reads open spaces and only writes trim them, and made reads ask for a trim. The count stayed 358: it was the simulation's scrub, which opens every space each second. Peers' announcements already trim every 3.5 s, so that change was dropped.

**Test.** `NodeHeapStoriesTest.aSmallNodeKeepsTheRightsOfFewOfItsSpacesAndServesAll`.

**Cost.** A small node reads rights again that it used to keep. A large one keeps more than before.
