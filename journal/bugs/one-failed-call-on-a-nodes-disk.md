# What one failed call on a node's disk could lose

Status: fixed.

After [one failed read deleted a copy](disks-3-one-failed-read-deletes-a-copy.md), I looked for the same mistake elsewhere, with two sweeps. Each fails the k-th
read, write or fsync once, for every k, by an I/O error and by an `Error`. `PassingFaultTest` does it to a real store's files, and
`DamageSweepTest.eachCallOnANodesDiskFailsOnceInTurn` to a simulated node that is one of two ackers, while the other loses its disk.

| Where | What happened | Found by | Now |
| --- | --- | --- | --- |
| `Packer` | A body that could not be read was left out of the packed segment, and the old file was deleted | A lead of the tester of server disks | The segment stays until that body is readable, or has been stored elsewhere |
| `Replay` | A failed read at opening was taken for the log's damaged end, and the log was cut there | Reading the code | Each read is tried 30 times, a second apart |
| `SegmentLog` | Only an `IOException` stopped the log. After an `Error`, frames had left the queue, and the next sync succeeded without them. A node stops at an `Error`, but another thread may sync before it has. | Reading the code | Any failure stops it |
| `RocksEngine` | An `Error` during opening left the directory locked | Reading the code | It closes what it had opened |
| `Shipment` | A node that was being rebuilt met one failed read at its only source, asked again at once, was told "damaged" from the mark, and began to vote with a hole | The simulated sweep | A request for a marked item reads the copy again |

## Cost

A store with a lasting bad sector in its log opens half a minute later. A fault that outlasts that is still taken for damage: the node keeps what came before, and catches up
from its peers. A segment with a body that nobody can supply is never packed.
