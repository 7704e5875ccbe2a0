# Three planted faults had been dropped from the simulation

Status: partly fixed. Each is caught by a test, but none by the random simulation.

The tester of known bugs found them in the project's record. Each had been planted, survived 600 seeds or so, and was not kept.

| Fault | Caught by |
| --- | --- |
| An unsigned "my log has changed" moves a device's cursor to the end | `PullTest.anUnsignedClaimThatTheLogHasChangedMovesNoCursor`, which is new |
| A newcomer's first incarnation does not follow from the epoch | `IncarnationsTest.aNewcomerOutranksWhoeverHadItsSlotEvenIfNobodyRemembersThem` |
| Any map of the right cluster is believed | `ClusterMapTest.onlyTheOperatorCanAddANodeOrChangeItsKeys` |

I planted all three in a scratch copy, and those three tests failed. `MoveStoriesTest` still passed with the last two planted.

The new test checks the cursor itself, so it does not matter whether the rule that drops a cursor with a wrong count would mask the fault. I did not confirm that it does, and did not teach the
simulation's liar to find these three.
