# DISKS-11: `may-stop` counts a node whose disk hangs

Status: fixed.

**Found by** the tester of server disks. It is one bug with [operator-4](operator-4-may-stop-counts-a-node-that-cannot-ack.md), which has the cause, the fix and the test.
