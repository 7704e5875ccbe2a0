# One tablet by satellite

**Problem.** The protocol takes five round trips, but over real TCP at 600 ms a cold tablet took twelve: 7.5 s, or 12.9 s if its gateway was killed.
A study that the project was given, not our own, put the rest down to slow start, and our traces agree.

All figures here are ours: the mean of four tablets of `fifth.json`, each a fresh process that sends 160 KB and fetches 2.35 MB, behind a relay with 10 Mbit/s up and 30 down.
The 32-core VM had a load of 40 to 140, which moves a process's start by up to 0.4 s. So compare within a table, and trust no difference under 0.2 s.

| Three alternating runs, s | 0.5.0 | This, with `deploy/tune-network` | Share |
| --- | --: | --: | --: |
| 600 ms | 7.46, 7.47, 7.51 | 5.25, 5.10, 5.27 | 0.70 |
| With its gateway killed, at 5.5 s and at 3.7 s | 13.3, 12.9, 12.7 | 8.5, 7.8, 8.1 | 0.63 |
| 60 ms, one run | 2.12 | 1.81 | 0.85 |

**The aim after a kill was 0.60, and is missed.** Both halves are needed: at 600 ms, 0.5.0 with tuned nodes took 6.6 s, and this release with untuned ones 7.1.
The download's head start was cut from 60 ms to 25 after these runs.

## Each change

One run each. "Net" leaves out the process's start, until the store is open.

| | Net, s |
| --- | --: |
| 0.5.0 | 7.1 to 7.3 |
| Replies overtake, a receive buffer of 4 MB, BBR and a first window of 100 packets | 5.6 |
| The same with 200 | 5.1 to 5.2 |
| With 400 | 5.1 to 5.3 |
| 200, and the early bundle | 5.3 |
| 200, and the overlapped read | 5.2 |
| 200, and both | 4.8 to 5.1 |

- **Past 200 packets the upload is the limit.** A device's first window is the system's 10 packets, so 115 KB take four round trips.
- **The early bundle and the overlapped read each gain nothing alone,** since the sync waits for the slower direction.
- **The early bundle** goes as a fragment that lacks one byte. A whole one would be refused, and wasted, whenever shipmates have yet to upload what it needs.
- **The overlapped read** is an ordinary leased round, so P4's argument is unchanged. Only the round before lives on, to store what is on its way, until the first answer.
  It needs the receipts and listings early, which is why nodes set `tcp_notsent_lowat`: with a window of 200 the kernel's buffer takes over 1 MB, and nothing overtakes that.
- **The receive buffer** is set only if a spare socket shows that the system allows 4 MB. Many allow only 208 KB, and setting that would be worse than its own tuning.

## After a kill

| Killed at about 70% of its usual time | s |
| --- | --: |
| 0.5.0 | 12.9 |
| Windows, and the spare link | 8.8 |
| And streams after a first drop | 8.2 |
| And no stream from the lost gateway, and the read overlaps fetched attachments too | 7.8 |

The spare is the dial that lost, with no hello sent, so it costs a node nothing but a socket for 15 s. Only a device's first link has one: on links that keep breaking it would break a moment later, and upset the alternation in `asksFewAgain`.
The rest is a second slow start, both ways.

## Where it may hurt

| Round trip; up, down | 0.5.0 | This, with untuned nodes | Cubic, 200 | BBR, 200 |
| --- | --: | --: | --: | --: |
| One tablet: 600 ms; 5, 20; 0.5% loss | 24.9 | 28.2 | 7.4 | **6.8** |
| One tablet: 700 ms; 0.5, 2 | 17.9 | 17.5 | | **15.1** |
| A crew of 24 with no local network: 600 ms; 5, 10 | 252, 283 | 105, 106 | **104** | 114, 118 |
| The same crew: 700 ms; 0.5, 2 | Not done in 35 minutes | **519** | | About 700, and a tablet gave up |

With loss and Cubic, single tablets range from 17 to 43 s, so the first two columns do not differ.
**BBR costs a crew with no local network a tenth,** whatever the window: 113 s with 10 packets, and 116 with 100. Its median is the same, so we suppose that the last flows are slow to take the room that the others leave.
On the thinnest link, 24 first windows overflow the queue many times over, and twice as many links are taken for silent and dropped.

## The crowded thin link, mended

A trace of every frame showed two causes. Neither was BBR's alone: with Cubic two tablets gave up too.

- **Silence was taken for a dead gateway.** A flow that loses its retransmissions backs off for many seconds, and a rival's handshake beat it. The three tablets that were dropped twice took their links for short ones, waited for nobody, and sent 3.3 MB again.
  Now a far rival that came through a queue buys the silent link 16 times what the queue added, up to 45 s. The cost is that wait, if a gateway really freezes while others fill the link.
- **Long answers were taken for a long round trip.** After a voyage the third replica is asked too, and lists 91 KB. That came after its round had ended, moved no cursor, and so came again ahead of the next round's answers.
  Such a round no longer counts as too slow, and the next waits until the link has drained.

| A crew of 24, no local network; 700 ms; 0.5, 2. One run each; the download alone takes 503 s | s | Links dropped | Gave up | Packets up, MB |
| --- | --: | --: | --: | --: |
| BBR, before | 597 | 26 or more | 5 or more | |
| BBR, after | 551 | About 4 | 0 | 17.4 |
| Cubic with 200, before | 515 | 16 or more | 2 | 26.7 |
| Cubic with 200, after | 510 | 0 | 0 | 16.2 |

## BBR or Cubic

We meant to give BBR up, built that, and measured both. Each has a first window of 200 and the limit on unsent bytes. The rows marked * ran on a quiet machine.

| s | BBR | Cubic |
| --- | --: | --: |
| A crew of 2 with 10 MB of news; 60 ms; 5, 20; 0.5% loss * | **10.3, 10.2** | 32.9, 29.8 |
| A crew of 8; 600 ms; 5, 20; 0.5% loss * | **27.5** | 38.2 |
| One tablet on that link | **5.7, 6.3, 7.0** | 8.8, 10.5, 5.4 |
| One tablet; 600 ms; 5, 10; a queue of only 60 ms. Untuned: 9.5 | **5.5** | 9.9 |
| One cold tablet at 600 ms; with its gateway killed * | 4.9; **6.7** | 4.9; 7.8 |
| A crew of 24, no local network; 600 ms; 5, 10 | 116, 121, 114 | **108, 107, 106** |
| The same; 700 ms; 0.5, 2 | 551 | **510** |

**BBR stays.** It costs a large crew with no local network 8%, and saves up to two thirds where packets are lost. So that crew takes 0.46 of 0.5.0's time, and the aim of 0.42 is missed. Cubic would miss it too, at 0.43: the crew's 125 MB alone take 0.40.
Under BBR the link is about 90% used in mid-run, where Cubic has 98%, and the last flows take the freed room slowly. We suppose that the first is its pause to measure the round trip. Java cannot choose for each socket.

That crew's frames up are 1.2 times its distinct bytes by satellite, and at most 1.4 on the thin link. Whole packets are 1.75 and 2.05 times, since TCP's acks for 125 MB are 4 MB or more. Only a smaller download would lower that.

**The kill was measured wrongly before.** The rig lacked `tcp_notsent_lowat`, so a killed gateway's socket could hold the rest of the download. We suppose that its kernel went on delivering that; the kill did hit the link that carried the data.
The rig now runs the build's own `deploy/tune-network`. One quiet run took 6.7 s, or 0.53 of 0.5.0's median of 12.7. Runs on busy cores took 8.3.

## Wrong guesses

- We first overlapped the read whenever the streams were nearly over. After a kill, attachments whose headers had already come were still to be fetched, so that read was wasted.
- The spare first marked "not yet open" with a time of -1. The simulation's clock starts anywhere, and caught it.

## What stands in the way

Of about 5 s, 0.3 is the start, 1.2 the handshakes, 0.6 the read, and the rest slow start. The next round trip would come from a read that does not wait for the device's own receipts.
We left that: a leased read overtakes the bulk on a shard, so a device would hold up its own receipts, and it cannot tell when its socket has drained.
