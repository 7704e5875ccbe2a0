# Four fleets on 48 servers

## The question

Does capacity grow with servers? `wide.json` gave 1,200 servers the same fleet as 12, so they were nearly idle, and a device cost three times the CPU.
`armada.json` has four times the fleet on four times the servers, so each server is as busy as in `port-surge.json`. One machine cannot hold its 192 server cores and 80,000 real clients.

`rehearsals/armada-quarter.json` is the yardstick: a quarter of it on 12 servers. Its first run is also a rehearsal of the layout, in which most of the 1,000 machines have one core and a few ships.
It logs the nodes' collections and the kernels' unwritten pages, to explain [the stall at second 24](surge-at-full-size.md#as-written).

## The quarter

On one machine, a two-hundredth of the fleet on all 48 servers had no violation. Its servers spent 245 ms a device, which showed only that idle JVMs are dear.

The quarter's figures are in [scale.md](measurements/scale.md#four-fleets). Its worst seconds were 22 to 24, and the slowest syncs all began in the 0.7 s after the frozen server resumed. That led to [treating a thaw as a restart](thaws-and-live-edits.md).

It does not explain the surge's stall, which had no frozen server. Most nodes' first full collection came between seconds 16 and 27, and took about 100 ms. The heap then grew from 127 MB to 1.2 GB or more, and the next young collections took 70 to 170 ms.
That fits the time, but is too short for a second's wait. The kernels' unwritten pages stayed level, so write-back was a wrong guess. The index's flush is still unchecked.

## The whole

We asked for 1,000 machines, and could have only 500. The workload is the same, and only the devices are packed more tightly.
Machines of eight cores took one share of 142 each, and those of one core split the other twelve, with two or three returning ships each.

It ran once, at the first try, with no violation. Starting the machines took six minutes, set-up four, and the storm with its checks under two.

| | 12 servers | 48 servers | Ratio |
| --- | --: | --: | --: |
| p99, ms | 882 | 1,148 | 1.30 |
| Server CPU a device, ms | 33.5 | 35.6 | 1.06 |
| Frames a device | 86 | 109 | 1.26 |
| Answers a device | 13.3 | 17.2 | 1.29 |
| Fsyncs a device | 4.7 | 4.8 | 1.02 |
| p99 of those who arrived as the frozen server resumed, ms | 3,411 | 826 | |

We had expected 1.5 times the CPU or more, since `wide.json` had tripled it. But busy servers still share their fsyncs, and keep their links warm. The last row has both the new rule for thaws and a frozen server that is a smaller share, so it does not show the rule's gain.

The aim of 1 s is missed. The tail is in the six seconds after the kill, with a p99 of 1.9 s, and in seconds 16 to 18. A third of it may be the simulator's: devices waited 357 ms at p99 for a core, and six of the nine slowest syncs that we listed were on one machine.
The two runs were on different machines, which can differ twofold, so 1.06 is a rough figure.
