# The surge on the new data path

## The question

`port-surge.json` last ran on separate machines with version 0.2, and had a p99 of 3.1 and 7.2 s against a goal of 1 s. One machine cannot hold its 48 server cores, 300 million changes and 20,000 real clients.
What is its p99 on the new data path, and where does a warm node with four cores spend its time? The one-core nodes of `port-dense.json` cannot say, since they never warm up.

The workload fixes 12 servers of 4 cores. The devices need about 620 × 0.27 = 170 cores at the peak, and get 48 machines of 8.

## The first run: a line in front of idle servers

One run of 9ef06453 with seed 48117, as written, had no violation. The earlier figures are from other machines.

| | d9809d9, two runs | 9ef06453 |
| --- | --: | --: |
| Up to date, p50 / p99 / maximum, s | 0.5 / 3.1 / 7.3; 1.7 / 7.2 / 10.4 | 0.5 / 3.6 / 6.9 |
| Second sync, p99, s | 2.4; 6.6 | 3.6 |
| Live acks, p99, ms | 512; 1,049 | 217 |
| A node's CPU for each device, ms | 51; 57 | 39 |
| The servers' idle time around the peak | 11 to 30% | 25 to 43% |

The nodes were cheaper and the wait was no better. At the peak a node used 1.45 of its four cores, live edits were quick, and each device was sent on 1.6 times. So devices stood in line for no reason.

From second 30 on, each of the eleven gateways finished about 93 syncs a second. Above six places a gateway added one place at each look, every 5 ms. But a timer fires once a round, and a round took 10 ms and an fsync.
`port-busy.json` needs only 55 a second, and a node of one core is full before it reaches that cap, so no other run had shown it.

A look now counts the time that has passed, and adds a place for each of the node's cores. Refilling every freed place at once was rejected by argument: a sync frees its place at each round trip, so each would let in five more.

Two profiles were taken and lost, being too large to fetch. Seconds 20 to 24 had a second tail, of up to 6.9 s. Its five slowest devices were on two machines, and two took over a second to return after they had completed, so we take it for those machines' stall.

## The second question

With that cap gone, and rounds that follow the devices' round trip, what is the limit next? `rehearsals/short-history.json` has the same storm, and saves nine minutes of building history.

One run of 8c966e23, with the same seed and on other machines, had no violation. It has both changes and a shorter history, so it does not show what each gained.

| | 9ef06453, `port-surge.json` | 8c966e23, `short-history.json` |
| --- | --: | --: |
| Up to date, p50 / p99 / maximum, ms | 524 / 3,642 / 6,930 | 145 / 827 / 1,998 |
| Second sync, p99, ms | 3,557 | 433 |
| Live acks, p50 / p99, ms | 56 / 217 | 22 / 151 |
| Times that a device was sent on | 1.57 | 0.03 |
| A node's CPU for each device, ms; its fsyncs | 39; 2.8 | 37; 5.3 |
| The servers' idle time around the peak | 25 to 43% | 19 to 43% |

The line is gone, at about the same use of the machines. The worst seconds were 24 to 26, before the kill. In them two nodes began to be profiled, and the hypervisor took 21 and 31% of two others, so we cannot say which it was.

A warm node's profile is flat. Of its samples, TLS in BoringSSL has 13%, SHA-256 7%, reading and writing sockets 6%, files and fsyncs 6%, and copying 5%. Code from the quick compiler has 26%, and its calls through interfaces another 4%.
