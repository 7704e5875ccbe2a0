# depot-7: `cluster remove` gives up the only copy without asking

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are.

**How it showed.** After a restore, empty replicas waited for three drained nodes that had the only backups and did not run yet. `cluster lost` refused, as it should.
`cluster remove` took them out, and a reader was "up to date" without the acked document.

**Cause.** A silent node that was no partition's replica counted as empty. Only `cluster lost` asked whether replicas might still need what it holds.

**Fix.** Both ways of retiring a node, the voters' and the command's, now put the same question to `Endangered`, and wait while the answer is yes.

**Cost.** A dead node is not removed while replicas wait for it, or while a partition that has ever moved has no replica that votes. `cluster lost --accept-data-loss` still gives it up.

**Test.** `ControllerTest.aSilentNodeIsNotRetiredWhileRestoredReplicasWaitForIt`. I saw it fail without the fix. Only the tester's script covers the command's wait.
