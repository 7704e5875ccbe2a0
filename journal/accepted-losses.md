# An accepted loss begins a generation

**The problem.** All that makes a restore safe hangs on the map's generation: what devices delete, what goes into couriers' files, which receipts prove a revoked device's work, and the search for lost notices. `cluster lost --accept-data-loss` loses acked work too, and left that number alone. A tester showed four ways in which that lost work or answered wrongly (salvor-1 to -4).

| Option | Result |
| --- | --- |
| Found a generation with the same keys, as when no voter is left | No replica carries its vote into that, and each first reads every other node. One more node that is down would stop all partitions. |
| A second counter in the map | The map's bytes are hashed and strictly parsed, so 0.6.0 would refuse it, or would not be protected. Some 40 uses of the generation would each need a choice. |
| Derive a number from the lost nodes' entries | The map does not say which losses were safe, so every `cluster lost` would count. Signed receipts would still name the old generation. |
| **The voters begin a generation, and sound partitions keep their votes** | Taken. No format changes, no device's code changes, and tablets on 0.6.0 are protected. |

**How a replica tells the two kinds apart.** A founded generation stamps every node's entry, and the voters' stamps only those of the lost nodes. So a map in which some entry is no newer than a replica's last map was reached by decisions alone (`ClusterMap.continues`). The test can err only towards catching up. I first compared with the partition's epoch, but a rotation of all keys changes every entry and no epoch, so a running replica compares with its last map. One that restarts has only the epoch.

**Who starts afresh.** A replica that is the last of its partition, or was not voting and cannot resume. If the partition has a lost replica, it reads what other nodes still hold and asks them all for notices, even if its other peer votes. What the lost one had acked with it may be on neither of those left.

**What it costs.**

- A replica that starts afresh beside a lost one now waits for any other node that is down, until that is declared lost. Its partition had no quorum at that time. At first so did replicas that had lost no peer and were merely catching up after a reboot. Two of 120 seeds had replicas that waited for a dead node, and the rule was narrowed.
- Every partition gets a new epoch, so each device fetches the whole map once, and moves that are under way check their copies again.
- As after a restore, devices delete nothing until their next complete sync, and couriers' receipts from before do not count for a device that has the new map.
- A node on 0.6.0 takes it for a founded generation, and catches up before it votes. A leader on 0.6.0 begins none.

Half of the simulation's runs with long outages accept every loss in this way.
