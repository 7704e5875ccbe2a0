# depot-9: a leaving node that keeps the only copy is retired if it stalls

Status: open. No fix was tried in code, for lack of time.

**Found by** the tester of the operator's tools. This account is from that tester's script.

**How it showed.** A node has the only copy of an acked change, and fails to read it. It is being removed, and rightly keeps that partition.
Its reads then hang for 15 s, or it is stopped for 10 s to mend the disk. It is retired meanwhile, and the change is lost to the cluster.

**Cause.** `Controller.retirement` takes a leaver that is stuck or silent for some seconds to be empty, so that a dead node can be removed.
Only the leaver knows that it keeps a copy. The fix of [depot-7](bug-depot-7-remove-drops-the-only-copy-unasked.md) does not reach this: here the replicas vote, and wait for nobody.

**To try.** Record in the charter that a leaver has said that it keeps a copy, and from then on retire it only once it answers empty, or by `cluster lost --accept-data-loss`.

**Until then.** If a node that is being removed logs that a partition "is kept", call its draining off (`cluster drain --undo`) before you touch its disk.

**Script.** `known-bugs/depot/depot-9-leaver-with-the-only-copy-is-retired.py`, also with `--restart`.
