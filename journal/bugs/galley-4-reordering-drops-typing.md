# galley-4: reordered findings dropped typing

Status: fixed.

The tester of clients and connectors found it, and the cause is theirs. When a shipmate moved up the finding that was being typed in, further keys went nowhere.

**Cause.** The page moved that element, which takes its focus away.

**Fix.** It moves the others around it.

**Test.** `SlipsTest.typingGoesOnInAFindingThatAShipmateMovesUp`. I saw it fail without the fix.
