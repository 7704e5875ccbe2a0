# fence-5: the voters moved a partition back and forth

**Found** by the outside tester of the servers' core, who also gave the fix. After voters restarted during a rebalance, an idle cluster went on moving one partition.

**Cause.** Each voter kept its own plan, and plans that are made at different moments have different ends. Each leader undid the last one's.

**Fix.** When nothing is moving, a voter drops its plan if a fresh one would move nothing. `ControllerTest.noVoterUndoesTheEndThatAnotherVotersPlanReached` tries 20 sizes of cluster map.

**Cost.** At most one more plan for each version of the map.
