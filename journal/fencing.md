# Fencing through the map

## The problem

A rebooted replica distrusts its disk until both peers have answered, so one dead node plus one reboot stopped every partition that the two share
([K15](bugs/k15-reboot-beside-a-dead-node.md)). In a study of 0.3.0, not my own, 44 of 120 tablets got up to date after a node rebooted beside a dead zone.
After a power cut from which 11 of 12 nodes returned, 23 did, and the only way out was `cluster lost --accept-data-loss`.

Call the dead replica B, the rebooted one A, and the third C. If A may start from C alone, then A and B must never have acked anything behind C's back.
So either they never do once B is out, or someone else knows that they did.

## Options

Only the last was built. [The protocol](../docs/internals/restarts.md#fencing) describes it.

| Option | Verdict |
| --- | --- |
| A pledges to C that it signs nothing with B, until C releases it | It needs no voters. But if C then dies and B returns, two sound replicas wait for ever, in a cluster of any size. |
| A fence begins a new epoch, as a move does | The least code. But every sync in flight in a quarter of the partitions starts its round again, twice, just when a server has failed. Tablets of 0.3.0 could not read the map either. |
| A and C raise B's incarnation | B would take itself for replaced, and a process that was only paused would have to catch up before it votes. |
| A and C sign zero for B's incarnation, and the map registers each start from one peer | Taken. The rule for quorums does not change, so devices of every release keep to the fence without knowing of it. |

The voters had the same problem, since one that restarts must hear from both others. They now pass a silent voter's seat on, to a second node of one zone if need be.
In a cluster of three the two that are left decide together, and either may return from the other.

The 20 s are a judgement. The storm's killed server is away for 15 s, and a first sitting costs each voter 1.5 s of CPU. A shorter wait would spend that at the peak, for nothing.

## The price

- **In a cluster of three:** if B is fenced, C dies, and B's process returns with its memory, A and B wait for C or for `cluster lost`. 0.3.0 served there.
  That cannot be had together with K15's fix: it is exactly the history that a rebooted A cannot rule out. Larger clusters lift the fence and serve, now also if B has rebooted.
- A process that returns after more than about 25 s votes only after a sitting.
- A start from one peer is recorded on two disks and in the map, not on three disks. So a twin counts as an old disk for as long as it runs, as it already did for voters and moves.
- Voters survey every 2 s instead of every 90 s.

## The model

`FenceModel` has one partition, one item, receipts and answers that outlive their signers, one-way messages, and maps that each process learns late or never. It has no leases, moves or resuming.
States are kept as 64-bit hashes. Its `main` takes a flaw, the restarts, the fences, and whether there are twins.

| Left out | Restarts | Fences | Twins | States | Result |
| --- | --: | --: | --- | --: | --- |
| Nothing, as in `FenceModelTest` | 1 | 1 | Yes | 333,276 | Exhausted, with no wrong answer |
| Nothing | 1 | 2 | Yes | 11.8 million | The same |
| Nothing | 2 | 1 | No | 9.9 million | The same |
| Nothing | 2 | 1 | Yes | 134 million | The same |
| Signing zero; copying before it is in sync; that the peer names the fence; registering; registering only before the lift; merging registrations | 1 | 1 | Yes | | A wrong answer for each |
| That a starter learns its peers' fences | 2 | 1 | No | 6.8 million | Wrong answer |
| That the peer is its slot's latest process | 2 | 1 | Yes | 7.7 million | Wrong answer |
| That a twin counts as the old disk | 2 | 1 | Yes | 3.9 million | Wrong answer |
| The same, under the rule of 0.3.0 | 2 | 0 | Yes | 13,227 | Wrong answer |

The first version had every process sign all that it could, and kept the sets. It did not finish even one restart in 25 s. Keeping just one pending vote gave 1.05 million states,
and dropping the states from which no wrong answer can follow gave a third of that.

## What the model missed

The first stories in the simulation failed with a replica that voted and a cluster that served nobody: "it reaches too few other nodes to know who is revoked". The revocation list has a restart rule of its own.
Twelve nodes would have hidden it, since any whole partition makes a node sure. So being in sync now includes the list, an ack of a revocation does not count a fenced node, and a registered start makes the list sure.

A second mistake was to judge one peer's silence by the time of the other's last frame. Two starting replicas stop talking once each has answered the other, so after a power cut neither ever asked for the operator.

## The operator's word

After a power cut nobody is in sync, and only the operator can know that the disks are the same. `cluster vouch` goes straight to each running node, not through the voters, which may be waiting too.
It holds for that process and for one minute. A vouched disk holds all that it signed for, so its replica needs one peer only to take a new incarnation.
Taking up the old incarnation, as a resumed process does, would save 4 s. But the note of the last vote is erased at each start, long before the operator comes.

## Results

The study's trial has 12 nodes in three zones and 120 tablets. It ran twice on four cores of a busy machine; in the first run my script failed to start the command. Neither lost a saved edit.

| Event | Up to date, in the study | Now |
| --- | --: | --- |
| A zone is dead, and a node reboots. Three did so in turn, one of them a voter. | 44 | 120 each time. The node served 4.5 to 5.3 s after it began to listen. |
| A power cut, and 11 nodes return | 23 | 40 and 43. After `cluster vouch`, which took 8.1 s, 120. |
| The same, and the dead node is a voter | 34 | 41 and 38. After `cluster vouch`, which took 8.8 s, 120. |

The faults for fences were first mixed into the simulation's runs with moves. 400 seeds had 762 fences and 74 starts from one peer, and yet 300 seeds caught neither of the two planted faults that I tried:
in such a storm a fenced partition hardly acks anything. They now have seeds of their own, with few other faults. The one failure in those 400 was the new check's: it took frames that had waited
for a link for later ones, and now compares only frames of one socket.

| Planted fault | Caught by seed 200,000,000 plus |
| --- | --: |
| `fenced-votes-count` | 4 |
| `in-sync-without-copying` | 1 |
| `in-sync-with-an-unfenced-peer` | 1 |
| `vote-unregistered` | 4 |
| `registrations-ignored` | 67 |

With none planted, 600 seeds from 200,000,040 passed at 60aafb5b. They had 1,356 fences, 99 starts from one peer (6 of them during a move), and 514 times the operator's word.

`chaos --outage --moves --nodes 5 --seed 7` first failed by the test's own fault: `--moves` replaces a dead node within seconds, so the fence that it waited for never came. With the outage put first, and six faults, it found no violation in 1,990 syncs.
A tablet of 0.3.0 saved an edit and got up to date on three nodes, of which one was fenced and another had rebooted.
