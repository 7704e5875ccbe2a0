# Preparing for 1,200 servers and 1,000 workers

Nothing above 112 servers or 92 workers had run, and a run on 1,000 machines is too dear to debug. So we
read the code for whatever grows with either number, and measured each part alone. Figures are single runs
on cores of one busy VM.

| Problem | How we knew | Change |
| --- | --- | --- |
| Each device's home in the kit held the 590 KB map, encrypted. | `fleet prepare` of `wide.json` had taken 13 GB of memory after 6,273 of 40,110 devices, and we stopped it. | The kit holds a secret and an invite, and the worker makes the home. It is 86 MB, made in 49 s on 6 cores. |
| Each server worker was sent every ack of the fleet, in the timed phase. | Reading | It collects its own spaces'. |
| A gateway gave a first link 400 ms, handshake included. Two slow ones for a space sent the device to another gateway, with first links of its own to make. | Reading; `PeersTest` | A peer not heard from for 15 s gets 2.5 s, just under the device's own 3 s. The price: a cut-off gateway with only idle links is found out that much later. |
| All workers probed the hub's clock at once, so its queue would have become the checks' allowance. | Reading | The best recent heartbeat counts too. With 1,000 stand-in workers the largest doubt was 1.6 ms. |
| CPU for each device is mostly idling when a server has 17 of them. | 614 ms with 112 servers | The report has the nodes' counters, and their idle rates. |

## A device worker on one core

It holds three returning ships, so we expected compiling to spoil its times, and the quick compiler alone
to help, as it does on servers. It did the opposite. Each row is one worker with 24 devices shaped as in
`port-surge.json`, against three servers. The rows ran together, with different ships.

| JVM options | Up to date, p50 / maximum, ms | CPU a device, ms: syncing thread; process |
| --- | --: | --: |
| Default | 187 / 396 | 79; 291 |
| Quick compiler only | 822 / 1,985 | 339; 531 |
| A pre-touched heap of 1 GiB | 235 / 473 | 85; 360 |
| That, and compiling five times sooner | 188 / 400 | 88; 599 |

## What still grows with the servers

- A device parses the whole map once each time that it is opened: 9 ms at 1,200 nodes, or 48 ms in a cold
  JVM. The binary form takes 5 ms, which did not seem worth a second stored format.
- Each voter surveys every node, every 90 s.
- Few of a gateway's links are reused, so a device costs up to three handshakes between nodes for each of
  its spaces. That is bounded by its spaces, not by the nodes.
