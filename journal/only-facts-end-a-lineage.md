# Only a fact ends a lineage

**The problem.** A running node whose notes went untaken for 20 s threw its mark away and began a new lineage, in the hope of catching up. That cannot be undone. Testers showed sound nodes that did so just as a notary returned, or when each was the other's only source, and then waited for an operator (plumbline-4, -5, -8, brink-3). And a notary that had left counted as consent, which let an old disk answer (plumbline-1).

**The rule.** A running node gives up its proof only if its notaries refuse it, the map leaves too few of them, or the operator vouches. Otherwise it waits.

| Option | Result |
| --- | --- |
| Count the 20 s from when catching up became possible | Not built. "Possible" meant "answers or is fenced", where catching up needs "votes and is in sync", so plumbline-8 would stay. |
| Keep the mark, and vote in a new lineage with one peer | Wrong. A and B ack, A's disk goes back, B dies, the old notaries prove the copy, and A and C answer without the edit. |
| Delete the timer, and count a notary that has left as silent | Taken. A reviewer's enumeration, not my own, had the old process open in 486 of 556 cases before, and in none after. |

A start with no proof still begins to catch up after 5 s or 20 s. That gives nothing up, since it goes on asking, and a late proof now restores all that a timely one does.

**Why no test had seen it.** Storms lasted 20 s at most, and fsyncs milliseconds. The seeds from 250,000,000 have storms of 50 to 100 s, outages of 20 to 60 s, fsyncs of 2 s and notaries that leave. The new check failed on 1 of the first 40 seeds before the fix, and on none of 150 after it.

**The price** showed in 1 of those 150. A node lost four of its five notaries for good within 20 s, two of which the operator never declared lost, since they held nothing. It waits, and `cluster status` names them. The simulated operator now declares such nodes lost, as it does dead replicas. That is the one demand of the calm that was weakened.

**A false alarm.** Another of the 150 reported P4 for a tablet whose clock is broken. For those the check counts acks up to the last read on any link, and a second link had read after the sync's own round. The photo was acked after that round, so no promise was broken. The check was left as it is.

**A wrong guess.** I expected random departures in `TrustPropertyTest` to find plumbline-1. They did not in 90 seeds: a twin is refused long before its neighbour leaves. It takes a process that is down in between, so that test is scripted.
