# Measuring what a tablet meets

## The problem

`fleet run` called a crew's storm by satellite 1.00 times "the link alone". Over the kernel's TCP the same crew of 24 waited four minutes,
where its distinct bytes need 17 s (from a study that the project was given, not our own). The simulator hid this in three ways:
its links had no slow start, its devices were warm, and "the link alone" counted every duplicate as needed.

So there is now `fleet ship`, with real TCP, and `fleet run` has slow start and reports a floor from distinct bytes.

## The rig's choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to delay packets | A relay in Java between two TUN devices. It was 0.1 to 0.9 ms late on average, on four cores that others used too, and each run reports that. | netem, which this kernel and many VMs' lack. The Python relay in `ship-link/`, which carries 20 Mbit/s. A relay in C, for which a user would need a compiler. |
| How Java opens a TUN device | Eight lines of Python open both, and then become the relay | JNA, a dependency of the shipped jar for one call |
| How to rerun a history | An overlay mount on the saved state | A copy: each device notices that it is one, and syncs as after a restore |
| How to time 0.5.0 | Its own jars make the history and run the nodes. One small class of ours runs on its device jar. | One history for both builds, since 0.5.0 need not read what a later release stored. `blindrelay sync` for cold tablets, which takes only a passphrase, and would time its stretching. |
| What "right" means | A survey, made once, in which each tablet syncs by itself ashore. It gives the distinct bytes too. | The simulator's record, which lives in the memory of the process that made the history |
| When to kill the gateway | After a share of the distinct bytes | At a fixed time, which a quicker build would never reach |
| The local network | One token bucket for all traffic within the ship, as on one wireless channel | A speed for each pair, which would flatter a carrier that serves 23 |

After a run, each tablet must have held, when it said "up to date", all that was ashore and all that was brought by shipmates who were up to date before it.
All that it held must be on two nodes. The first and last follower of each space then read every document and photo, as the survey did.
A survey that we altered by one change and one fingerprint failed both ways.

Three first guesses were wrong:

- **That a process which eight tablets have used is warm.** With the optimizing compiler on, a crew of 8 took 12 to 14 s of CPU, and without it 6.5 s. So the shared process runs without, on Android's ciphers.
- **That every tablet could read everything.** The survey of a crew of 24 then took 70 s, twice the sync that it serves.
- **That nodes could start without their marks in shared memory.** They waited out leases that nobody held: 9 to 10 s to start, against about 5.

## 0.5.0

Seconds until the last is up to date, in three runs each. Nodes, relay and tablets shared four cores of a VM whose 32 were overloaded. Every check passed.
*Port* is 10 Mbit/s up and 30 down at 60 ms, and *satellite* is 5 and 10 at 600 ms. The study's column is from a study that the project was given, not our own.

| `workloads/crews/` | Floor | Goal | Runs | The study | Times the distinct bytes: up, down |
| --- | --: | --: | --- | --: | --- |
| `crew-24.json`, port | 7.1 | 11.6 | 35.8, 34.7, 34.5 | 34 | 1.6 to 2.2, 42 |
| By satellite | 16.6 | 27.2 | 231, 259, 249 | 250 | 14 to 16, 43 to 44 |
| `crew-8.json`, port | 2.6 | 5.7 | 7.5, 7.9, 7.4 | 7.2 | 1.3, 10.5 |
| By satellite | 7.6 | 15.4 | 28.1, 27.5, 27.7 | 27 | 1.5, 10.5 |
| `fifth.json --tablets 1 --cold --link 10,30,600` | 3.7 | 10.4 | 7.6, 7.3, 7.6 | 7.3 | 1.5 to 1.8, 1.04 |
| With `--kill 50` | 3.7 | 10.4 | 11.4, 12.2, 9.4 | 12.5 | |

Bytes here are whole IP packets. The kill came at about 6 s each time; we did not find why one run lost 2 s to it and the others 4 to 5.

## The simulator against the rig

A simulated connection now starts with a window of ten packets, doubles it in each round trip that fills it, and halves it for each timeout spent in silence.
These are seconds until the last is up to date, with warm devices, before any change to the sync. The simulator's are one run each of two ships, and give the slower.
"One tablet" is `crew-8.json` with crews of one.

| | Simulator before | With slow start | Real TCP |
| --- | --: | --: | --- |
| One tablet, satellite | 5.0 | **9.5** | 9.7, 9.8, 9.7 |
| One tablet, port | 1.57 | 1.78 | 1.64, 1.57, 1.60 |
| Crew of 8, satellite | 22.3 | 23.7 | 28.1, 27.5, 27.7 |
| Crew of 8, port | 7.3 | 7.5 | 7.5, 7.9, 7.4 |

Slow start was half of one tablet's wait by satellite, and the simulator is now within 3% of it. In port the difference is less than the machine's noise.
The two find their floors by different means, and agree: 4.74, 0.88, 7.56 and 2.58 s for the same ships.

**A crew by satellite is still 15% too quick in the simulator.** The likely cause is that its line never drops a packet, while the real one dropped 340 to 560 on the way down.
We did not model loss and recovery: that is the rest of TCP, and the rig has the real thing. Judge crews with the rig, and servers with the simulator.

## What the rig does not show

- All tablets share the machine's cores. In 0.5.0 a crew of 24 takes about 27 s of CPU, and on four cores it needed 7.8 s over an open link. Each run reports its CPU.
- The local network has no delay or loss, and tablets are told each other's addresses, so the time to find them by multicast DNS is left out.
- No satellite proxy, which may hide slow start, and no Android device.
