# What broke at full size

Figures are single runs on the machines of [journal/measurements/scale.md](measurements/scale.md). None came from
MEASUREMENTS.md.

## Rehearsals

| Run, at 2d09bb4 | Machines | Result |
| --- | --- | --- |
| `rehearsals/fiftieth.json` | 12 servers, and 16 of one core | No violation; p99 1.06 s; 235 ms of server CPU a device, in cold JVMs |
| `rehearsals/wide-112.json` | 28, one of which lost its power | No violation |

Neither showed what went wrong at full size, because a fiftieth of the arrivals on all 12 servers loads
them a fiftieth as much. **A rehearsal has to shrink the servers with the fleet.**

Set-up at full size:

| Step | Time |
| --- | --- |
| `fleet prepare`, for a kit of 206 MB | 51 s; 111 s on a busy machine |
| Building a server's 75 million changes | 3.5 to 8.7 minutes, by machine |
| Syncing the history to 20,000 devices | 8.2 minutes on 64 cores; 3.5 on 320; 4.3 on 360 |
| The voyages and the shore edits | 2 minutes on 64 cores; 1 on 320 |
| Checking three copies of the history, afterwards | 1 minute |
| `fleet merge`, of 108 MB of records | Under a minute |

From 320 cores on, the history's sync waits for the servers. So on 1,000 machines, added once the history
is built, `port-surge.json` is projected to hold them for 9 minutes, besides their start.

## The surge collapsed

| `port-surge.json` | 7d106c0 | e43b1a8 |
| --- | --: | --: |
| Machines with devices | 90 | 80 |
| Up to date, p50 / p99 / maximum, s | 18.3 / 79.6 / 104.9 | 11.3 / 49.7 / 52.0 |
| Server CPU a device, ms | 110 | 86 |
| Live edit to a follower, p99, s | 14.4 | 0.2 |
| A busy server's packets sent, a second | 14,000 | 7,000 |
| Violations | 0 | 0 |

One server was profiled for 10 s in each run. The two packet counts are from different phases: after the
last arrival, and near the peak. Both times the server sent about 100 MB/s.

- **Pulses to the line.** A gateway told every waiting device ten times a second that it was still there.
  With 1,800 connections that was probably most of its packets, each a TLS record, a system call and a trip through
  the tunnel. So the longer the line, the less was left to shorten it. The gap now grows with the wait, to
  1 s, and each pulse says when the next is due. A gateway that freezes costs such a device up to 5 s.
- **Bodies over a second link.** A device pulled from the first two replicas to answer. On a busy node
  the gateway's own answer is often the third, so its bodies crossed two links. From one server's bytes
  in and out we estimated a quarter of all downloads. The device now waits up to 300 ms for its gateway's
  answer when there is bulk to fetch.
- **Devices that lost their gateway** went to the back of the line, live ones too. [That was
  fixed](overload.md) between the two runs, and probably explains the live edits.

The three changes were measured only together.

**The wrong guesses.** We expected warm servers to need far less than the 78 ms of `port-small.json`,
since compiling would be spread over 80 times the devices. But the quick compiler had already removed that
cost, and what remains is per message. We also took admission control to bound the cost of overload. It
bounded the replicas' queues, and we had not counted what the line itself costs.

## What limited it then

A profile of one server at e43b1a8, from second 18 to 28, by share of 3,841 samples:

| Work | Share |
| --- | --: |
| Our own code | 22% |
| RocksDB's reads | 20% |
| Its flushes and compactions | 8% |
| Its writes and fsyncs | 9% |
| TLS, and socket calls | 12% |
| Hashing | 8% |
| Signatures | 8% |
| Protobuf | 7% |
| Collector, compiler, waking | 6% |

By request, taking uploads is 34%, serving bodies 10% and answering reads 9%. Looking up ids is 7%, most
of it presumably for offers and needs. Bodies are read from RocksDB once for each of eight shipmates.

The peak needs a device to cost a server's machine 73 ms in all: 44 cores for 600 a second. The tunnels
and the kernel add two thirds to what the node takes, about 55 ms, and nearly all the bytes are ciphertext and
photos that must be sent. So on these machines the goal needs the node near 20 ms, or fewer packets as well.
No single row above gives that. These were the ideas, and [surge.md](surge.md) has what came of them:

- A cache of recent bodies and of each busy space's ids, since a crew reads and offers the same ones.
- One answer for each node instead of each shard.
- The optimizing compiler, which [saves a sixth once it has run](server-cpu.md).
- Sharing a dead server's load more widely. Twelve nodes form four separate triples, so its two partners
  take all of it. The busiest server used 195 s of CPU, against 131 to 161 s for the other ten that stayed
  up.

## On 1,000 machines

The steps between e43b1a8 and b3c81b4 are in [surge.md](surge.md), and the preparation in
[a-thousand-machines.md](a-thousand-machines.md). Both workloads then ran at the first try, with no violation.

| Step | `port-surge.json` | `wide.json` |
| --- | --: | --: |
| Building the history | While the other 987 machines started, which took about 11 minutes | 26 s |
| Syncing it to the devices | 3.1 minutes | 75 s |
| Shore edits, voyages and two restarts of the servers | 68 s | 74 s |
| The timed phase | 72 s | 131 s |
| The checks after it | 84 s | 45 s |

We had projected 9 minutes for the surge, and it took 7. Starting the machines cost about as much as both runs.

**What broke** was the balance between gateways: see [even-lines.md](even-lines.md). More device machines
changed nothing, as expected. The p99 was 18.8 s, and short rehearsals on 66 machines had given 17 to 20.

**`wide.json` went better than on few machines.** At 53a25e9, with 20 servers on each of 60 machines of 4 cores beside the
devices, and no power cut, it had no violation but a p99 of 22.4 s and a maximum of 72.8 s. Those machines were saturated. We
feared that on 1,000 the network's delay for cold routes would be worse, as most of a gateway's links are first ones. The p99 was 1.4 s.

We also expected CPU for each device to stay level with the number of servers, since the requests do. It tripled from 12
servers, and [the counters](measurements/scale.md#many-servers) show handshakes and lost batching. How much is cold JVMs was not separated.

## The hour

Nothing broke. The machines' clocks drifted up to 90 ms from the hub's in 70 minutes, so that run's check of
"up to date" cannot see a miss younger than 179 ms. Setting them again during the run would narrow that.
