# depot-9: a leaving node that kept the only copy was retired if it stalled

Status: fixed.

**Found by** the tester of the operator's tools. This account is from that tester's script.

**How it showed.** A node has the only copy of an acked change, and fails to read it. It is being removed, and rightly keeps that partition.
Its reads then hang for 15 s, or it is stopped for 10 s to mend the disk. It was retired meanwhile, and the change was lost to the cluster.

**Cause.** `Controller.retirement` took a leaver that is stuck or silent for some seconds to be empty, so that a dead node can be removed.
The fix of [depot-7](depot-7-remove-drops-the-only-copy-unasked.md) did not reach this: here the replicas vote, and wait for nobody.

**Fix.** The replicas are asked, not the leaver. Each report now says whether the replica knows of an object that it has no sound copy of. A silent or stuck node is retired only while
every partition that has ever moved has two voting replicas, and none that lacks anything. `drain` waits for the same, and `cluster lost` asks for `--accept-data-loss`.

Reading the code showed two more ways to the same loss:

- A node that had just opened its store reported no copies until its shards' first fsync, and so said that it was empty. Its reports now begin with what is on the disk.
- `cluster remove` waited first for "empty" and then for "not needed". A leaver that was silent for the first and back for the second passed both. It is one condition now.

**Not built.** The first idea was to record in the charter that the leaver keeps a copy. That is unsafe if the leaver stalls before a voter has heard it. The tester proposed that *some* replica lack nothing. But a replica
that was away when the change was acked may never have heard of it, and would pass for whole. Of any two voting replicas, one has.

**Cost.** The map does not say which partitions a node once held. So while any moved partition has an object that nobody can mend, such as a photo that was given up, a dead node leaves only by
`cluster lost --accept-data-loss`. Its partitions move as before. Replicas of 0.2.0 do not report what they lack, and a leading voter of 0.2.0 does not ask.

**Tests.** `ControllerTest.aSilentOrStuckLeaverStaysWhileAReplicaLacksSomething` and the two after it; `MoveStoriesTest.aLeaverKeepsWhatItFailsToReadAndNobodyElseHas` (two more lines) and
`aLeaverThatRestartsIsNeverTakenToBeEmpty`. I saw all five fail without the fix. The command's wait got its test later, `OrdersTest.aDrainedNodeThatIsSilentIsNotRetiredWhileTheReplicasCannotDoWithoutIt`, which was seen to fail without it too.
The tester's script holds, also with `--restart`.
