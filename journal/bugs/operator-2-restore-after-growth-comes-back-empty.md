# operator-2: a restore after a growth brings partitions back empty

Status: fixed.

**Found by** the tester of the operator's tools. Three nodes are backed up, the cluster grows to nine, and every store is lost. The six empty nodes caught up from
each other and voted, and the three restored ones erased the only copies.

The cause, the fix and the tests are those of [operator-1](operator-1-ack-after-a-restore-is-erased.md). In the tester's script, a new tablet now gets all nine
reports, three of them from partitions that had moved wholly.
