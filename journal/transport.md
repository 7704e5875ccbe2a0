# Frames straight over TLS

## The problem

The starting design recommends gRPC. We used one stream on each connection, so HTTP/2's multiplexing
and gRPC's calls did nothing for us. In a storm at c62ea90, Netty's and the gateway's threads took 19
to 21 CPU-seconds, more than the shards that did the work, and the compilers another 11 to 13.

## Three designs

| Design | Result |
| --- | --- |
| gRPC's channels | Rejected early. The first frame leaves a round trip later than TLS allows. Its server cannot count connections that never finish a handshake, nor drop a client that has stopped reading. |
| gRPC's transports, through `io.grpc.internal` | The first version (bdcc3c7, removed in 6c760d2). It needed two classes in gRPC's own packages, and tied every app to our gRPC version. |
| **A length and a frame, over TLS** | Chosen. A selector loop and Conscrypt's engine on nodes; a plain `SSLSocket` on devices. |

Netty without gRPC was not built. One frame format on one kind of socket uses little of it, and a
cold JVM pays for every layer that it runs.

CPU-seconds on four servers in the first 25 s of the short storm of [server-cpu.md](server-cpu.md),
with the same compiler settings:

| | Network and gateway threads | Compilers |
| --- | --: | --: |
| c62ea90, two runs | 21.1, 18.9 | 13.3, 11.4 |
| Without gRPC, one run | 8.1 | 9.2 |

The second row also has native hashing and signing and the cache of index rows, which are the shards'
work but lighten the compilers' too.

### Channels against transports

A one-off probe sent one small frame to an echoing node on a new connection, through a proxy that
added 200 ms to each round trip but nothing to the TCP handshake. CPU is from the last of four
alternating runs of 1,000 connections, without the proxy. The machine was badly overloaded, so only
the round trips are exact.

| | First reply, ms (three tries) | Round trips, with TCP's | Client CPU, ms | Server CPU, ms |
| --- | --- | --: | --: | --: |
| `ManagedChannel`, retries and proxies off | 672, 630, 624 | 4 | 9.8 | 3.2 |
| The transport alone | 428, 453, 442 | 3 | 7.7 | 3.5 |

The server is the same in both rows, so the difference in its column is noise. MEASUREMENTS.md had
2 ms of server CPU for a fresh connection on a quiet machine.

## What makes it cheap

- **The gateway runs on a network thread.** A device's frame used to pass from Netty to the gateway to
  a shard, and back the same way. With up to two cores, two of those four hand-offs are gone.
- **One write a turn.** All that a link is given in one turn of the loop leaves in one system call.
- **Wake-ups wait for the end of a step,** so a shard's replies after one fsync wake the network once.
- **A frame is copied once on arrival,** and its bodies are views of that copy. A gateway forwards them
  without touching them again until it encrypts.
- **No timer for each connection.** One thread looks at all links each second.
- **An idle link holds none of our buffers.** Those belong to the loop.

## What it costs

We own the framing and the selector loop, and no stock client can talk to a node. A proxy had to pass
TCP through already. HTTP/2's window bounded a sender's unread bytes at 2 MiB; now the kernel's socket
buffers do. Fixing their size would have turned off Linux's tuning of them. A reader that has paused
also learns of a closed connection only when it reads again, or after 80 s.

With the gateway on a network thread, a crowd of handshakes could delay its pulses, and devices would
take it for frozen. So a turn serves at most eight connections that have yet to send a frame (14868a1).
That came from reading the code, not from a failed run.

## Back-pressure

`Link` has no way to say "not now", and a node's listener only queues frames for the gateway's loop,
so a fast sender could fill the heap. After each 512 KiB, a link stops reading until a task has passed
through that same loop. A sender thus waits whenever the loop is behind, and the protocol classes need
not know.

## TLS on a device

In a profile of `bench relay`, the JDK's handshake was 43% of the CPU of a device's link threads,
most of it elliptic-curve arithmetic in Java. Android has Conscrypt already. The library uses it
elsewhere too if the application has installed it, and the command does. A cold `blindrelay sync` with
nothing to do took 1,164, 1,178 and 1,324 ms with the JDK's TLS and 1,088, 1,096 and 1,208 with
Conscrypt, alternating on an overloaded machine. That includes loading it, about 110 ms, which now
happens beside the unlocking of the keys.
