# operator-4 = DISKS-11: `may-stop` counts a node that can ack nothing

Status: fixed.

**Found by** the tester of the operator's tools, with a full disk, and the tester of server disks, with fsyncs that hang. `may-stop` let another node go, and
then nothing could be saved.

**Cause.** "It votes" stood in for "it can ack". A vote is never withdrawn.

**Fix.** A node reports its hindrance: no room, or an fsync or a shard that has not moved for 5 s. `Census.acking` is the one answer to who can ack, for `may-stop`,
status and `rotate`. Status names the cause.

**Wrong guess.** That the disk was all. [ops-7](ops-7-may-stop-counts-a-node-that-is-cut-off.md) is the same mistake with the network.

**Not changed, on purpose.** The node's state stays `serving`, since `cluster add` waits for that and is the cure for full disks. The controller still replaces only silent nodes, or a
nearly full cluster would start to move its data about. A probe that writes would find a hung disk on an idle node too, at an fsync for each survey; here the first real
write finds it.

**Test.** `LocalClusterTest.aNodeWhoseDiskHangsIsNotCountedOnToAck`, on real processes.
