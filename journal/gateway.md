# One gateway, or a connection to each replica

## The problem

A device sends everything through one node, which forwards it. That adds a hop, a place to fail, and
the code for pulses and failover. A device counts quorums itself, so it could as well talk to the
replicas.

| Option | Connections | Uploads |
| --- | --- | --- |
| Gateway | One | Once |
| Direct, three copies | To every replica of its spaces and its inbox, all opened at once | To all three |
| Direct, two copies | The same | To two; the third pulls from them |

## The trial

Commit da2b890 has it, and 60f19c7 removes it. With that commit's `cli/target/blindrelay.jar`:

    java -cp blindrelay.jar org.blindrelay.fleet.trial.GatewayTrial DIR SERVERS 6 0
    java -cp blindrelay.jar org.blindrelay.fleet.trial.GatewayTrial DIR 4 0 4

The second freezes a server. The figures were taken with the product as of 838f8aa.

The prototype is a `Dialer` under the unchanged sync, against unchanged server processes. Those take
unforwarded requests only from nodes, so it says hello with the trial cluster's node keys. **That
flatters it:** servers check no credential, admit nobody and send no pulses. It detects no failure.

Ten devices follow three spaces each. Five sync at a time, 150 ms apart, each on its own link of 10
Mbit up, 30 down and 60 ms. A port sync uploads 2,000 changes, two of them photos of 125 KB, and
downloads about as many. The options take turns for six rounds, after 520 syncs of warm-up. The
gateway's first batch of six had almost nothing to download, which favours it a little. Every sync
ended up to date with nothing unacked, and each device's ship's documents were compared with what
was written.

The machine was a 32-core AMD EPYC VM with a load average near 60. All servers and devices shared
four of its cores. Times are mostly the link's. Server CPU is that of all servers in a 5 s window,
less an idle window's and without the JIT compilers. The servers were still far from warm, so compare
those figures only with each other.

### A port sync

Medians of 30 syncs, and of 6 windows for CPU.

| Servers | Option | Connections | Up, KB | Time, ms (worst) | Server CPU, ms (range) |
| --: | --- | --: | --: | --: | --: |
| 4 | **Gateway** | 1 | 518 | 776 (805) | 92 (77 to 158) |
| | Direct, three copies | 4 | 1,553 | 1,565 (1,694) | 164 (129 to 182) |
| | Direct, two copies | 4 | 1,037 | 1,171 (1,287) | 134 (97 to 147) |
| 12 | **Gateway** | 1 | 518 | 794 (924) | 141 (115 to 168) |
| | Direct, three copies | 6 or 9 | 1,556 | 1,562 (1,736) | 216 (177 to 279) |
| | Direct, two copies | 6 or 9 | 1,042 | 1,176 (1,329) | 185 (152 to 242) |

Downloads were 547 to 565 KB for all.

### A sync with nothing to do

Medians of 300 syncs. Bytes include the TLS handshakes.

| Servers | Option | Connections | Up, bytes | Down | Time, ms (worst) | Server CPU, ms (range) |
| --: | --- | --: | --: | --: | --: | --: |
| 4 | **Gateway** | 1 | 1,605 | 1,986 | 199 (246) | 13 (12 to 15) |
| | Direct | 4 | 5,163 | 5,442 | 204 (315) | 22 (20 to 25) |
| 12 | **Gateway** | 1 | 1,643 | 2,312 | 201 (270) | 22 (20 to 26) |
| | Direct | 6 or 9 | 9,174 | 10,946 | 211 (332) | 48 (43 to 54) |

### One of four servers frozen before the sync

| Sync | Gateway, ms | Direct, three copies, ms |
| --- | --- | --- |
| Port, 20 of each | 12 took 752 to 886; 8 took 1,040 to 1,174 | 1,151 to 1,574 |
| Nothing to do, 100 of each | 77 took 190 to 216; 23 took 490 to 512 | 190 to 323 |

## The choice: the gateway stays

The uplink decides. Each further copy adds 400 ms, which is its 518 KB at 10 Mbit. Forwarding also
costs the servers less than taking the device's other connections does, even when those skip the
credential check.

Direct connections win in one place. A device that dials a frozen gateway loses the 300 ms before it
tries the next, and a direct one does not wait at all. That is less than one more copy of this
upload costs, so they come out ahead only for a device with little to send.

Not measured: a server that freezes in the middle of a sync, which the prototype cannot survive, and
a real network between the servers. Here the extra hop was loopback. Between zones it would add its
round trip to each of the gateway's exchanges.
