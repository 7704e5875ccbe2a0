# Slow, frozen, cut-off and wiped nodes in a storm

## Live edits that waited as long as a fault

In every full-size run of `port-busy.json`, a few of 45,000 live edits waited 16 s or more. Returning devices never did.

| Guess | Trial | Verdict |
| --- | --- | --- |
| A live sync waits for a frozen or dead node | Eight simulated subscribers on five nodes, 20 seeds of each fault | No. The longest sync took 1.1 s. |
| Photos, whose stall limit is 3 s plus 1 ms for 8 bytes | 100 real subscribers, 3% photos, six faults | No. The longest ack took 2.1 s. |
| A link keeps the round trip of a slow first handshake | The same simulation, with the servers swamped for 6 s as the links opened | A real fault: 6 of 20 seeds took 3.4 to 6.0 s. But it is too short to be this one. |
| **The pause leaves a debt that the kill collects** | One story | **Yes: 13.5 s.** |

A reader is charged for the time that its lease holds up a receipt. A node that froze at such a moment charged all 15 s, against a burst of 12 s that refills at a tenth.
So it refused that device's reads from second 45 to second 75, and another node was dead from 60 to 75. Only a device that syncs again and again meets both faults, and my first trials had one fault at a time.

A fourth full-size run, of 029859f4 and not my own, agrees. Its two long syncs began at seconds 64 and 65, were acked within 0.2 s, and completed at 82 and 77.

A lease is now charged only until it was due to expire. A link's round trip is now the least that its handshake or any reply has shown, which took two of the slow seeds to 0.5 and 1.1 s.
Neither change has been run at full size.

## The workloads in `server-faults/`

**These runs settle little.** All but the last row were made on a machine where other programs kept 9 to 23 of 32 cores busy, and there the storm with no fault was the worst of all.
Each is one run as written, with seed 3391 and no violation. The first run of a row with two, and the cut-off, are at 43c370ca or just after. The rest are at 0dacabd9. Times are p99, in ms.

| Fault | Cores that others used | All first syncs | Those that it caught |
| --- | --: | --: | --: |
| None | 18; 23 | 15,171; 12,734 | |
| Cut off | 13 | 358 | 407 |
| Slow disk | 17 | 519 | 271 |
| Half its CPU | 19 | 1,826 | 2,173 |
| Killed for 27 s, as a floor for the wipe | 17 | 1,201 | 172 |
| Wiped | 9; 23 | 12,770; 10,718 | 768; 882 |
| Wiped, with the rule below | 12 | 260 | 311 |
| None, on a machine of its own | | 374 | |

Against the last row, the limit for those that a fault catches is 1,061 ms, and that for the wipe 561 ms. So the cut-off and the slow disk are within it even on the busy machine.
Half a CPU is not, and the load may or may not be why. With a quarter of the fleet no fault stalled anything: those caught took 122 ms with half a CPU, 190 with the slow disk, 645 when cut off and 151 in the wipe, against 155.

## A rebuild gives way from the start

Copying gets a quarter of a shard that serves devices. A wiped node serves none until its first partition votes, so it copied at full speed. That is when three nodes carry the devices of four,
and when it must answer handshakes quickly in order to send devices on. A request that it refuses now counts as well.

The one run with that rule is the best in the table, and its node voted after 60 s, against 63 and 57. **The gain is not proved**, given the spread of the rows with no fault.
On the machine of its own, I had allowed the run too little time, and it ended with no report. In `RebuildStoriesTest` the copying now takes 5.0 s beside a device and 2.7 s alone; it took 2.1 s beside one.

The cost is that a node which is asked at least once a second copies at a quarter of its speed from its start, also after a reboot.

Still to do: three alternating runs of `wiped.json` and `slow-cpu.json` on a quiet machine.
