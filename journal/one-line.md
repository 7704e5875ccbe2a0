# One line and one limit at a gateway

**Problem.** Between f9c3d0b0 and 30851f05, the p99 of `busy-small.json` rose from 6–9 s to 11–21 s, and that of live acks from 1–2 s to 4–10 s (figures from
MEASUREMENTS.md, not my own). Flow control had also grown to 14 files.

## The regression was not in the gateway

The suspect was the byte budget of 29c403a5. These three alternating runs, with seed 640217, are not my own either.

| | p99, s | Live acks' p99, s | Server CPU a device, ms |
| --- | --- | --- | --- |
| Its parent, aabbe094 | 7.0, 3.9, 3.4 | 1.46, 0.55, 0.60 | 208, 189, 193 |
| 29c403a5 | 5.9, 6.8, 4.8 | 0.98, 2.53, 0.89 | 202, 208, 196 |

My own guess was the verdict "swamped", which a receipt that waits for a lease could bring. But that came after the regression. So I counted what fires at cc7ea4bf,
in three runs on a quiet 32-core machine, with seed 318841. All my runs here reused one saved set-up, and skipped the last restart and comparison.

| For each device | cc7ea4bf | With the first rewrite below |
| --- | --- | --- |
| Mean wait in line, ms | 78, 0.4, 0.3 | 1.7, 0.8 |
| Lacks of room that all share | 0.10, 0, 0.02 | 0.55, 0.01 |
| Tries past a device's own share, 5 ms apart at most | 61, 36, 32 | 68, 36 |
| Lists and offers refused for a spared node | 3.2, 1.9, 1.7 | 1.8, 1.4 |
| Rounds that outlasted their leases | 1.4, 0.7, 0.7 | 1.1, 0.7 |
| Server CPU; the devices', ms | 287, 234, 221; 1,120, 964, 938 | 218, 224; 941, 923 |
| p99; live acks' p99, s | 34, 22, 19; 34, 16, 17 | 22, 21; 22, 15 |

The host took much of the first run's time. In the others no gateway had a line. A later run sampled the devices' 20 cores: **they were 4 to 12% idle from second 6 on.**
The peak brings 33 devices a second, so those cores overflow once a device costs 600 ms. A starved device outlasts its lease and doubles it, and writers wait for that.
The p99 follows the devices' CPU: 7 s at 660 ms, 13 s at 750, 20 s at 940, and 32 s at 1,190. In one run by another engineer, with cheaper servers too, it was 2.2 s at 613 ms.
I did not find which commits added the first 90 ms.

## The rewrite

| Rule | Verdict |
| --- | --- |
| "Swamped", places that double, yielding to older lines | Deleted. |
| Gossip about lines, and offers of a shorter one | Deleted. A plain time limit replaces them. |
| Two thresholds for a slow node | One. Uploads are no longer timed, since their receipts wait for leases. |
| Refusing lists and offers for a spared node | Kept. Nothing else takes them off a slow replica. |
| Byte budgets, read-ahead, allowances | Kept, for memory and abuse. |
| A session's four flags | One enum of five stages. |

The first version had six sure places, and up to 64 while the node's own shards had no backlog of 50 ms. **It failed twice.**

**It let in too many.** 144 devices came in 10 s to three nodes that shared one core with six busy loops. These are single runs on a loaded machine.

| | First sync: p50 / p99, s | Longest overtaken, s | Live ack: p50 / p99, s |
| --- | --- | --- | --- |
| cc7ea4bf | 14.9 / 17.5 | 5.3 | 8.0 / 9.6 |
| The first version | 16.0 / 21.5 | **15.6** | 4.3 / 10.0 |
| Further places only while the median node replies within 60 ms and four fsyncs | 7.8 / 9.5 | 5.2 | 3.0 / 6.7 |
| The same with three sure places; not kept | 12.8 / 15.9 | 6.8 | 3.2 / 6.1 |

The machine was quicker in the third run: a device cost the servers 39 ms, against 56 to 71. I take it that a starved node's backlog waits in sockets and at its peers, where only
replies show it. The limit is now 100 ms, to stay clear of a healthy node's [rounds](rounds.md). Live acks are not quick at this degree of starvation.

**A slow gateway kept its devices.** At full size (not my run), `port-busy.json` had a p99 of 11.8 s and a median of 1.0. One machine lost a third of its time, and a tenth of the arrivals waited while
nine others were partly idle. I had argued that six places would keep any line moving. But live edits took places without waiting in line, so they could fill all six. They now take none.

| To leave a slow line | Verdict |
| --- | --- |
| Bring the gossip back | Argued only: it moves nobody in vain, but was two classes and three fields on the wire. |
| Move after a fixed time | Argued only: when all lines are long, a wait of 20 s would cost 40 handshakes. |
| **Move after 300 ms, and twice the sync's earlier age** | Chosen. That wait costs four. It uses a refusal that 0.3.0 knows. |

## What it costs when every node is overloaded

The fleet of `overload/300-a-second.json` came within 8 s to three nodes that shared one core with two busy loops, which is about six times what they can serve. The three builds ran side by side
on a quiet machine, three times, with no violation. The later two also have that round's other speed work, and only the last moves devices by the time limit.

| | cc7ea4bf | The first version, 2fb08050 | As it stands, 98f3a352 |
| --- | --- | --- | --- |
| First sync's p99, s | 34, 28, 31 | 33, 20, 24 | 37, 23, 30 |
| Second sync's p99, s | 56, 45, 45 | 36, 23, 26 | 39, 26, 34 |
| Longest overtaken, s | 5.5, 4.8, 3.6 | 19.5, 8.4, 9.3 | **27.4, 6.3, 8.5** |
| Live acks' p99, s | 6.3, 5.4, 6.4 | 15.0, 8.2, 8.6 | **11.8, 10.6, 15.3** |
| Server CPU a device, ms | 58, 50, 54 | 52, 36, 40 | 54, 41, 49 |
| Moves a device | 0.02 | 0 | 3.1, 3.9, 3.4 |
| Leases of over 2 s | 4, 3, 3 | 209, 14, 19 | 289, 352, 354 |

So the storm ends sooner than at cc7ea4bf, but **the old rules kept better order, and their live acks were twice as quick.** They fell to two places, where there are now six. Moves that gain nothing also cost
up to a fifth of the CPU. My guess for the long leases is that a device sizes its lease by its last handshake, which a starved node makes slow.

The gain beside one slow gateway is shown only by `LineStoriesTest`; I did not run `server-faults/slow-cpu.json`.

## Two places a core, and moves only to younger lines

The same fleet came at 90 a second to three nodes on one core, which is three to four times what they finished. Four variants ran side by side on a quiet VM, each with seven cores for its devices, which were under 60% busy.
No run had a violation, and nobody gave up. Compare only within a group: the machine was slower in the first.

| Variant | Live acks, p50 / p99, s | Longest overtaken, s | Moves a device | p99 of the first; second sync, s | Server CPU, ms |
| --- | --- | --: | --: | --- | --: |
| a32073fe | 3.2 / 7.8 | 6.2 | 0.4 | 22.9; 34.2 | 62 |
| Six places, moves by time alone | 4.2 / 9.1 | 11.9 | 2.7 | 20.9; 20.9 | 52 |
| Six places, moves only to younger lines | 4.4 / 10.4 | 11.5 | 1.0 | 21.6; 20.4 | 53 |
| **Two places, and those moves** | 4.7 / 7.4 | 11.6 | 1.3 | 25.4; 23.0 | 59 |
| | | | | | |
| a32073fe | 3.4 / 6.1 | 10.3 | 0.2 | 22.4; 30.8 | 59 |
| Six places, moves by time alone | 2.7 / 7.1 | 7.4 | 3.1 | 17.0; 16.5 | 42 |
| **Two places, and those moves** | 1.1 / 2.9 | 3.4 | 0.2 | 13.2; 13.2 | 37 |
| And paced: a further place only every 50 ms, for a second after a backlog | 1.1 / 4.9 | 4.6 | 0.2 | 15.7; 14.7 | 40 |
| | | | | | |
| Paced again | 1.7 / 4.6 | 7.4 | 0.6 | 14.4; 13.3 | 38 |
| And no further place while other lines are older | 1.7 / 4.1 | 5.5 | 0.2 | 12.9; 13.1 | 38 |
| Paced, with one place, and replies within 50 ms | 0.8 / 3.9 | 6.4 | 0.1 | 15.2; 14.4 | 38 |
| Paced, with two handshakes a round and not eight | 2.3 / 5.3 | 9.2 | 0.7 | 20.6; 21.1 | 49 |

So one number of the gossip is back, in one class. Pacing, yielding and fewer handshakes showed no gain beyond the noise, and were not kept.

In those runs a sync's patience grew by a quarter of its age. `BusyGatewayStoriesTest` then showed devices moving again and again while no line moved at all, since a gateway that admits nobody tells nothing of its line.
So the patience doubles as before, and the gossip only forbids moves. That last form was measured only in the simulation, where 500 devices moved 47 times, against 304.

**The price** is paid where replies take over 100 ms with idle processors, as between distant nodes. Only the sure places are filled there, so a node of one core serves a third as many as before. One of four cores has eight places, where it had six.

**Live acks still miss 1 s.** A trace of the slowest shows that an edit's put alone takes 0.5 to 3 s, and that its leased read often outlasts the lease and is repeated. They stand in no line, and even one place left 3.9 s.
My guess is that a sync frees its place whenever its device is at work and takes it back without asking, so the places do not bound the queue. Not tried: making an admitted sync's bulk requests wait for a place too.
