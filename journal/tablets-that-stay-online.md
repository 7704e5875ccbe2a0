# 15,000 tablets that stay online

## The question

With 15,000 tablets online for half an hour, and a node restarting under them, does any node exit, does memory stay flat, and do arrivals wait longer?
Each simulated follower holds nine file descriptors and seven threads, and our machines allow a process 20,000 descriptors, so one machine cannot run them.

That limit binds the nodes too. With it a node takes 4,784 links, where the shipped unit's 65,536 gives 16,384, and a follower holds two. So four of these nodes cannot
take `followers/online.json` as written. We gave it and `baseline.json` eight servers, and changed nothing else. That is half the links on each node.

## The first run collapsed

Each run had eight servers of two cores, and the followers had 32 machines of two. They all connect in the same instant, as they would when a whole cluster comes back.

At 5abfce9b almost none got through for seven minutes. One node accepted 1.19 million connections in that time, about 2,500 a second, while it held some 1,500. Nodes lost each other, and the map changed eleven times.
14,767 syncs ran out of time, so the run has 14,768 violations. None is a wrong answer or a loss. A rehearsal with 1,000 followers had shown nothing.

We found the cause by reading. A node keeps at most 1,345 connections that have not yet spoken, and drops the oldest for each newcomer. At that rate each had half a second, which a swamped handshake exceeds.
A device took the drop for a failure that had cost nobody anything, and dialled again within 500 ms. After five failures it also searched for the cluster, with eight more dials every seven seconds. So the drops made the load that made the drops.

| Option | Verdict |
| --- | --- |
| Give each handshake a few seconds, and refuse newcomers meanwhile | Not built. It needs nothing of devices, but 450 idle connections a second would then keep tablets out. |
| Drop a random one | Not built. Some would finish, but most handshakes would still be wasted. |
| **A device that is dropped in its handshake backs off, to 16 s, and its search with it** | Built (05343073), but not enough. In a story, it dials at most 60 times in 200 s, against 525. An outage in which nothing connects is retried as quickly as before. |

Tablets of 0.3.0 do not back off. And one behind a portal that breaks handshakes may now wait 16 s after it has been let through.

## The second question

Does that end the collapse? The second run has the same machines, followers and rate of arrivals, for eight minutes.

It did not. Five minutes on, a node still accepted 3,000 connections a second, and we stopped the run. Our story had modelled the wrong drop. In TLS 1.3 the handshake ends for the device
before it does for the node, so the device saw its link open, forgot its back-off, and was then dropped. In be112e76 only a frame from a node ends the back-off.
The first three drops cost no wait, and the waits then start at 500 ms. A story in which each link opens first had 293 dials before that change, and now has at most 60.

| One run each | No followers, 30 minutes | 5abfce9b, 30 minutes | 05343073, stopped | be112e76, 8 minutes |
| --- | --: | --: | --: | --: |
| Until the followers were online | | 7 minutes | Over 4 | 94 s |
| Connections that one node accepted by then | | 1,190,000 | Over 760,000 | Under 210,000 |
| Violations | 0 | 14,768 | | 0 |
| Arrivals, p50 / p99, ms | 72 / 279 | 99 / 79,367 | | 118 / 645 |
| Those that the kill caught, the slowest | 128 | 8,289 | | 4,478 |
| The largest node's memory, MB | 303 | 2,400 | | 1,007 |

**The goal for arrivals, 1.5 times the p99 without followers, is still missed** after these two attempts. Every wait over 420 ms came in the seconds after the kill, while that node's followers looked for new links.
No node exited in any run. In the half hour, those that stayed up grew by at most 2% from the minute after the kill to the end.

Not tried: spreading the followers' redials over some seconds, the full half hour with the fix, and four nodes with the shipped limit.

## The third question

In 73308043 idle followers spread their syncs and dials after a node fails. Do arrivals then stay within 1.5 times, and does memory stay flat for the whole half hour?
Both runs have eight servers of two cores and 32 machines of two for the devices. The earlier run without followers had only four of those, whose JVMs were therefore warmer.
