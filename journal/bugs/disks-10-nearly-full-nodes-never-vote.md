# Nearly full nodes never voted again after a reboot

Status: fixed.

The tester of server disks let three level nodes fall to 900 MB free, and rebooted them. They stayed "catching up", though they lacked nothing, and no sync completed.

`PullQueue` failed every pull on a nearly full disk, before it had even listed. A cursor that was more than a few entries stale could then never move, and a rebooted node
must read its peers' feeds to the end before it votes.

Now only replies with bodies need room. A replica that has yet to vote may also take bodies out of the disk's reserve, up to 8 MiB for each shard and each opening of the store, so that a node
that missed a small edit serves reads too. A node that has missed more still waits for room, since it may not vote without what it lacks.

Test: `DamageStoriesTest.nearlyFullNodesServeReadsAfterAReboot`.
