# depot-6: two confirmations at one time could give two maps the same version

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are. It was a regression: generations brought it.

**How it showed.** `backup confirm` is run on two hosts within 6.4 s, though the manual asks for one. One host starts late, after the others have decided an order.
All partitions then waited for ever, and `cluster status` said that nothing needed doing.

**Cause.** Generations that begin in the same step of the clock differ only by the nodes' numbers. Here they are 1 apart, so one decision in the lower
gave it the version of the higher. Nodes compared versions alone, and neither took the other's map. More room between the two would only have taken more decisions to close.

**Fix.** Calls between nodes now name the generation too, and charters are ordered by generation first. A node that hears of a later generation whose version it has already reached begins a third from its own charter, so its
version never goes back and its decisions stay. No node adopts a map of an earlier generation. The tester had seen a further order heal the split that way; by the code, the late node's charter then stayed behind for good.

Nodes 64 apart could also begin the very same generation. The step now grows with the cluster.

**Cost.** One more generation, and so one more pause of all partitions, in that case. A new field, `Note.generation`, which 0.2.0 leaves out and ignores.

**Tests.** `CallsTest.generationsThatBeganTogetherEndAsOneThatKeepsTheDecisions`, `GenerationTest.noTwoNodesOfALargeClusterBeginTheSameGeneration` and
`MoveStoriesTest.aNodeTakesNoMapOfAnEarlierGenerationHoweverHighItsVersion`. I saw each fail without the fix.
