# servers-3: `cluster remove` removed a node, and said that the cluster refused

Status: fixed.

**Found by** the tester of servers; the figures and the cause are from that report.

**Cause.** The command repeats its order until a voter says "done". Since the cluster retires an empty node by itself, a repeat could meet a node that had already left, and "drain it" was then an error.

**Fix.** An order that a node depart is done if the node is retired. A plain `drain` of one is still refused.

**Test.** `ControllerTest.anOrderToRemoveANodeThatHasJustLeftIsDone`. I saw it fail without the fix.
