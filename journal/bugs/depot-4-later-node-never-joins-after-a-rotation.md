# depot-4: a later node never joins a restored cluster whose keys were rotated

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are.

**How it showed.** The founders' backups were from before `cluster add` and `cluster rotate`, the added node's from after. Restored, it never joined,
and tablets were "up to date" without the acked work that it held.

**Cause.** The node knew the founders only by their rotated certificates, so its calls failed. Its search did find their map, but a node adopts no map
that lacks nodes. The generation that merges the two begins only in a call.

**Fix.** The map that the search found now tells the node's calls which certificates to expect, where the operator has endorsed them later
(`Knowledge.sight`). It is not adopted: the node would then forget the very entries that it has to bring.

**Cost.** None in normal running. Such a node joins only once its search has found a founder, which takes some tens of seconds.

**Test.** `RestoredClusterTest.aLaterNodeJoinsThoughItKnowsTheOthersOnlyByKeysThatTheyNoLongerHave`. I saw it fail without the fix.
Its first form ended when four nodes served, and failed once with the fix: that is briefly true just before the founders start afresh in the merged generation. It now also waits for the moves.

**Not checked.** The tester once saw `backup confirm --operator-key` on the waiting node begin a second generation that never met the first. The node now joins without that,
but I did not change what the command does if it is run there first.
