# A tablet called an honest snapshot false after one flipped bit on a server

Status: fixed.

The tester of server disks flipped a bit in one node's copy of a long document's first bundle. A new tablet then warned at every read that
the author's true snapshot disagreed with the history.

The audit took the bundle that had arrived late for one that the snapshot did not cover. The cause, the fix and the tests are those of
[the log out of order](disks-5-log-out-of-order.md). Two parts of that fix are for this bug: an audit waits while the space has a hole, and
putting a log in order deletes the verdicts that were reached on it, and has them reached again.
