# yard-2: a tablet of 0.2.0 could not find a cluster that had ever been restored

Status: fixed.

**Found by** the tester of servers; the steps and the cause are from that report. It was a regression: generations brought it.

**How it showed.** A cluster is restored, and later all its keys are rotated while such a tablet is at sea. Its syncs ended with "no node can be reached" until `org connect`.

**Cause.** A search for the cluster names no release, so it was sent the map with its generation, which 0.2.0 cannot decode. So was a device that a node sends on to another.

**Fix.** A request for the map now says that its sender reads generations. The tester proposed to leave the generation out otherwise. But a node of 0.2.0 searches in the same way, and would adopt that map and vote without the waits
that a generation demands. So such a search gets the map as version 1. No node adopts that. A device takes it, since it knows none of the certificates, and its gateway then sends it the real one.

**Left.** A tablet of 0.2.0 does not follow a node that has kept its certificate and changed its address. No command makes such a change.

**Test.** `MoveStoriesTest.aSearchThatCannotReadAGenerationStillFindsARestoredCluster`. I saw it fail without the fix. The tester's script runs a real tablet of 0.2.0.
