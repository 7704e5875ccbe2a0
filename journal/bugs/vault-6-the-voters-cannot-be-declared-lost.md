# vault-6: three dead voters could not be declared lost

Status: fixed.

**Found by** the tester of the operator's tools, who also wrote the script. With all voters destroyed, `cluster lost` timed out. The manual's `backup confirm` then stopped the sound half of the cluster too.

**Cause.** Only voters take orders, and a generation kept the dead ones.

**Fix.** If `cluster lost` would leave no voter, it first begins a generation that seats running nodes. That is safe whatever the lost voters had decided, since no replica carries a vote into it.
A generation waits for every node, so the command refuses while any node that it does not name is silent. The tester suggested doing this in `backup confirm`; here the command that the status names works by itself.

**Test.** `LostVotersTest.allVotersCanBeDeclaredLost`.

**Cost.** The partitions that still served pause for some seconds.
