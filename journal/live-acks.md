# Live acks in a busy port, and rounds of 20 ms

**Problem.** In `busy-small.json`, fbc95dbe was [worse than a1e1cdab](side-by-side-storms.md#fbc95dbe-against-a1e1cdab) in three pairs of runs. Live acks' p99 rose from 495 to 566 ms, against a goal of 500.
The servers' CPU rose by 8%, and the devices' by 10%.

**Decision.** No cause was found in the code, and the suspected [rule for thawed nodes](thaws-and-live-edits.md) stays. The goal lay within the spread of the runs.
To leave a margin, a round on a node of one core now lasts at most 20 ms, where it lasted 30 (0d67c71c). **That costs such a node about 8% more CPU.** Nodes with two or more cores are unchanged.

## The rule for thawed nodes is not the cause

These are three alternating runs of 4aef89d6 with seed 640217, with and without 66b730e4 and e39c99f0, on a 32-core VM that ran nothing else. None had a violation.

| | Without the rule | With it |
| --- | --- | --- |
| Live acks' p99, ms | 519, 511, 558 | 486, 555, 517 |
| First syncs' p99, ms | 2,069; 2,351; 1,880 | 1,965; 1,850; 2,056 |
| Second syncs' p99, ms | 1,017; 956; 1,026 | 971, 944, 945 |
| Server CPU a device, ms | 104, 104, 104 | 102, 98, 104 |
| Devices' CPU, ms | 424, 390, 414 | 415, 394, 417 |
| Frames that nodes received, a device | 548, 543, 551 | 544, 538, 545 |
| Answers; receipts | 47 to 48; 59 | 47; 59 |

The servers' other changes between the two commits concern the cold tier, erasure and the digest of brief asks. The devices' code was mostly moved between packages, and I read only part of it.
Two profiles of each commit's devices, in a fifth of the workload on four overloaded cores, showed no method of ours whose share had grown by more than 0.6% of the whole.
Those runs cost 497 and 510 ms a device at a1e1cdab, and 527 and 534 at 4aef89d6. But they ran one after another, on a machine whose speed drifts.
So I then ran a1e1cdab and a commit just after 4aef89d6 **at the same time,** on the same four cores. In three pairs the devices cost 595, 570 and 552 ms with the old code, and 519, 585 and 557 with the new.
The servers cost 165, 165 and 154, against 146, 168 and 155. Neither rise recurred.

The runs of 4aef89d6 alone span 486 to 555 ms, which is as wide as the reported rise. The p99 is the 18th worst of 1,778 acks, and the nodes that the faults hit differed between runs.
I think that the rises were chance and drift, but a1e1cdab was not run again on a quiet machine.

## What the slow acks wait for

The records of those six runs have 28 to 44 acks over 430 ms each.

- **More than half first waited over 100 ms for the same device's last sync.** A simulated live device runs a whole sync after each edit, and its next edit is timed from when it was due.
- **Three in ten were due in the two seconds after the pause began,** and a few at the kill. Leases that a frozen gateway cannot release would explain that, but I did not trace them.

So a slow ack is usually an upload, a leased read and a second upload, often with a wait for another reader's lease. Each step waits for rounds at three hops, which makes the round's length count about ten times.

## Every option

These are [replays](node-cpu.md#a-load-generator) of de2dba06, whose environment variables choose the option. Two clusters ran side by side on a 32-core VM, with a core for each node. A replay has no faults, and checks no promise.
The VM's speed moved by a quarter, so the last column divides the servers' CPU by that of the replay, whose work hardly changes. Each figure is **one run**.

| Option | Live acks, p50 / p99, ms | First sync, p50, ms | Fsyncs a device | Server CPU a device, ms | Over the replay's |
| --- | --- | --- | --: | --- | --- |
| Rounds of 30 ms | 124 / 470; 123 / 459 | 917; 917 | 15.4 | 79.2; 81.9 | 2.30; 2.25 |
| The same, beside the next row | 124 / 467 | 898 | 15.4 | 88.5 | Its JVM was warm. |
| **Rounds of 20 ms** | **102 / 363** | 820 | 19.2 | 95.2 | The same |
| Rounds of 45 ms | 153 / 578 | 1,039 | 12.0 | 75.6 | 2.10 |
| Aligned rounds at 0, 5 and 20 ms of every 60 (3fd83eb6) | 136 / 492 | 913 | 17.6 | 85.1 | 2.52 |
| The same at 0, 4 and 14 of every 40 | 112 / 378 | 857 | 19.9 | 106.6 | 2.43 |
| One link for the devices' traffic of each pair of nodes (4298b7d4) | 129 / 452; 127 / 465 | 931; 918 | 15.4 | 92.3; 82.4 | 2.25; 2.31 |
| A gateway holds pushes of backlogs for 250 ms (de2dba06) | 128 / 459; 125 / 441 | 921; 896 | 15.4 | 91.4; 83.2 | 2.32; 2.43 |
| The last two together | 130 / 466 | 963 | 15.4 | 92.8 | 2.15 |

**Aligned rounds.** All nodes woke at the same moments of the wall clock, and read devices only at the first. A request was to cross all three hops in one period, with one fsync.
I expected to save 10 ms of CPU, and was wrong. A gateway has only 1.5 devices to read in 60 ms, so few writes merged. Fsyncs rose, so uploads must still have reached the replicas in several rounds of a period.

**The shared link and the held pushes** do save writes. On a busy machine, a device's 216 writes between nodes became 178, and the 146 to devices became 111. The estimates of 4 and 2 ms assumed that every write costs the same.
Neither gain shows by itself, probably because a round's first write pays for the cold caches. The one run of both suggests up to 5%, which was not repeated. They were reverted (af2f9622):
the one adds a second way for a peer to fail, and the other delays followers.

**Why 20 ms.** Rounds of 30 ms miss [the goal for CPU](rest-of-the-flat-path.md) too, and these shorten what users wait for. The gain rests on that one pair of replays, without faults. It should cost little capacity, since [full nodes gather work anyway](node-cpu.md#all-together).
