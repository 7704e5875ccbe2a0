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

**The goal for arrivals, 1.5 times the p99 without followers, was still missed** after these two attempts. Every wait over 420 ms came in the seconds after the kill, while that node's followers looked for new links.
No node exited in any run. In the half hour, those that stayed up grew by at most 2% from the minute after the kill to the end.

## Spreading what idle followers do at a failure

We had blamed the redials. The record and the code show three things.

- The six arrivals of the first 4 s after the kill took 3.4 s on average. No other took over 650 ms.
- A gateway tells each device that has read from the dead node, and each then ran a whole sync within 10 ms. That is most followers, not only the quarter that lost a link. Those who lost their first link also took leases, and went first in line.
- Three nodes accepted 79, 6 and 4 links in eight minutes. They were probably full, but the report's `links_refused` was never counted, and so always 0.

| Option | Verdict |
| --- | --- |
| Only wait before redialling | Not built. It leaves the syncs, and a tablet would be offline while it waits. |
| The gateway moves its devices' watches to another replica | Not built. It would have to keep each device's spaces, and the device must still read what it missed. |
| **An idle follower takes over its standby, syncs at a random time within 10 s, and redials after 10 to 30 s** | Built (73308043). An edit or a push ends the wait, and an edit needs no dial. |

In a story with 30 followers on four nodes, the half second after the kill had 34 dials and 25 whole syncs, 9 with leases. Now it has no dial and 6 syncs, with no lease.
The price is that a follower whose standby and pushing replica were both on that node hears nothing for up to 2 s.
The change also uncovered an older fault. A sync that was cut off while it uploaded never said which nodes were unreachable. In the app, the idle sync that used to run first had said it. It is fixed, with a story.

The question for the third run was whether that meets the goal over the whole half hour. Its control now had the same 32 machines for devices. The first control had four, and we guessed that their warmer JVMs had flattered it. That was wrong: its p99 was the higher, at 279 ms.

| One run each of eb968897, 30 minutes | With the followers | Without |
| --- | --: | --: |
| Arrivals, p50 / p99 / maximum, ms | 89 / 274 / 773 | 79 / 216 / 471 |
| The seven that the kill caught, the slowest | 103 | 93 |
| Live acks, p99 / maximum | 57 / 236 | 49 / 228 |

**The goal is met, at 1.27 times.** The longer run would have lowered the p99 by itself, since a few seconds hold under 1% of its arrivals. The change's own gain is the second row, which was 4,478 ms, and the slowest live ack, which was 6,444.
The restarted node also got 3,616 links, where it had stayed nearly empty. Three nodes were indeed full, and refused 803 to 1,408 links.

Not tried: four nodes with the shipped limit on descriptors.

## The third question

In 73308043 idle followers spread their syncs and dials after a node fails. Do arrivals then stay within 1.5 times, and does memory stay flat for the whole half hour?
Both runs have eight servers of two cores and 32 machines of two for the devices. The earlier run without followers had only four of those, whose JVMs were therefore warmer.
