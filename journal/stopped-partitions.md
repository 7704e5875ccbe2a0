# A stopped partition stops nothing else

**Problem.** A whole sync was all or nothing. It sealed edits only as it started, retried twice a second, and left its gateway at each failure.
With a notice board's partition down, an edit on a healthy ship took 95 s to save, and the retries took eight times the servers' idle CPU (from a study that the project was given, not our own).
A refused upload or a missing key made a background sync hang up for as long as five minutes ([refusal-2](bugs/refusal-2-a-refused-space-held-up-a-background-sync.md)).

## Options

| Option | Verdict |
| --- | --- |
| Seal again after each failed round | Kept, for the first seconds and for faults that nothing sets aside. By itself it cut the study's 95 s to 0.3 s, and left the retries and the status as they were. |
| A breaker that lasts for one sync | On paper. Each renewal would find the outage anew, at two handshakes a device. |
| **A breaker that lasts as long as the connection** | Kept: `SetAside`, with `Outages` for the evidence. |
| The gateway announces a partition's return | On paper. A gateway does not know whether other nodes' replicas vote, so it would have to poll, and nodes of 0.5.0 would need the device's probe anyway. Probes proved too cheap to measure. |
| Probe with a listing | Wrong guess. A replica that is catching up serves those. The probe is a brief read, which only a voter answers. |
| Call the result "up to date, except for the board", in `leftOut` | No. Removals, rosters and erasures act on `currentAsOf`, and programs on `upToDate()`. Both stay unset. `restIsSynced` is a new and weaker claim, and `leftOut` keeps to what was left on purpose. |
| End a caller's sync as soon as the rest is done | No. A restart of two nodes would fail calls that now wait it out. It waits until its timeout, or 15 s with none, and saves edits meanwhile. |

## What crosses spaces

| | Rule |
| --- | --- |
| A grant's notice | A grant whose notice is in a stopped partition waits, and so does its space's later work. The result names both. Before, one such notice held up every space with an access record, removals included. |
| The device's own inbox | It is named, with the warning that spaces may be missing. |
| Revocations | The gateway's list has its own lease, so it is current. A new one needs a quorum of every partition, so that device's syncs still fail, and its edits go up once a round (about 5 s). No removal is dated in a space that was not read, and the list is not matched with the directory. |
| The format level, keys | Each space is judged by what the device holds, as offline. |
| Erasing after a removal, trimming attachments, snapshots, the record of a sync since a restore | They wait for a complete sync. |
| Receipts, a shipmate's included | They count as before. But no entry leaves the outbox of a space that was not read, and earlier acks in unfollowed spaces are not trusted on a link that has had no complete sync. |

## What the simulation found

Seeds from 900000000 stop a partition by deaths, pauses or full disks. They check P1 to P4 for the spaces that a result does not name, and then demand progress in those. None broke a promise. Ten of the first 210 runs lacked progress:

- I had set a space aside only if the failed replicas alone explained the lack of a quorum. But with one dead, a second with a full disk may lack the grant, and the two that answer never agree. Now six rounds and 8 s of that count too.
- A new space whose grant waited was read, turned the device away, and so queued its notices again in every round.
- A timeout that fell in the middle of a retry forgot that the rest had been synced.
- One was the check's fault: the device had lost its last serving space during the sync.

Later runs found four more. Evidence against a partition that had since recovered was never dropped by a sync that kept failing in its bulk, so a pass now follows.
A space whose grant waited was asked to date a removal that it had not been sent, so nothing is dated in a space that is held up.
A replica with a full disk shared an upload out among shipmates, and never saw a share arrive: it now reserves nothing. And an edit waited through a rest that only a stopped partition called for.

If every one of a device's partitions fails, nothing is set aside, since the fault is more likely on the way. Its rounds then rest for a sixteenth of the outage.

## Figures

Real processes on four cores of a busy machine. Two of the board's three replicas are killed.

| 800 idle tablets and 8 editors, six nodes on one core; new, old, new | Idle | First 30 s | Later |
| --- | --- | --- | --- |
| Server cores, now | 0.15 to 0.18 | 0.32, 0.31 | 0.15 to 0.17 |
| New links a second, now | 0 | 53, 52 | 0 |
| The editors' p99 in ms, now | 41 to 230 | 365, 628 | 29 to 265 |
| The same in 0.5.0 | 70, 171 | 8,482 | 2,946 |

0.5.0 used about four times the idle CPU and 300 links a second, but its tablets filled their cores and stretched the meter's windows, so those two figures are rough.
The first 30 s hold the failover of a third of the links, and each device's visit to a second gateway. They cost twice the idle CPU, which **misses** the bound of 1.5 for that window.

With 60 editing tablets on 12 nodes, healthy ships saved in 461 ms at p99, counted from the fault, and in 115 ms after a death and a reboot. With nodes of 0.5.0 it took 224 ms. Each is one run.

## What a tester found

Besides [a loss by freeing](bugs/keelson-2-freed-after-a-restore.md), "the rest is synced" was said while a photo that a salvage had kept waited for a complete sync (keelson-3). It is now not said, and a warning says why. Only the tester's script checks that.
That word was also as old as the wait for the partition, and had no time (keelson-1). It now carries the start of the round that read the rest, wherever it is shown, and the simulation demands every ack before that moment.
One more round just before the timeout was not built: with no lease it would still need its time, and on a slow link it would not end.

## The first 30 s, again

I blamed the handshakes. So a gateway that reaches most nodes now asks some of them whether they reach its suspects, and if all agree, its devices need no second gateway. Using the standby link for that second opinion was no good on paper, since two devices in three have just lost one of their links.

| 800 idle tablets, one run each on a very busy machine | New links a second | Server cores, idle and in the first 30 s | The editors' p99, ms |
| --- | --: | --- | --: |
| Before | 48 | 0.16, 0.41 | 6,543 |
| With other nodes' word | 12; 13 | 0.19, 0.43; 0.26, 0.44 | 1,990; 1,981 |

**The guess was wrong:** the CPU did not move. Counters showed eight syncs for each tablet, most of them probes, whose gaps began at 250 ms even for an idle device. Such a device now first asks after 10 to 20 s, and sooner once an edit waits for the partition.

With both, one run gave 0.19 and 0.37 cores, 11 links a second and a p99 of 519 ms. That is 1.9 times, which **still misses** 1.5. A third of the rise is the JVMs compiling paths that had never run. Most of the rest should be whole syncs: each tablet runs one by itself, and the background sync then runs another to show the result.
