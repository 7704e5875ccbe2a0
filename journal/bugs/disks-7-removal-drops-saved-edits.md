# A removal dropped saved edits after its administrator had read from a failing disk

Status: fixed.

The tester of server disks spoiled every second one of 300 bundles on one node. The administrator synced, showed the last edit, and removed the
writer. By the tester's count, 21 acked bundles were then held.

Each bundle that had arrived late looked like a head of the writer's chain. A removal names at most 128 heads, the latest arrivals, and the true head
was not among them. With the log in order there is one head. The cause, the fix and the tests are those of
[the log out of order](disks-5-log-out-of-order.md).
