# Links use gRPC's transports, but not its channels

## The problem

Every sync is a fresh connection, and a full one should take at most six round trips from the TCP
handshake. A gRPC channel starts no call until the server's HTTP/2 settings have come, and the server
sends them only after the client's last TLS message. So the first frame leaves a round trip later
than TLS allows. A channel also retries, backs off and looks for proxies, where the sync wants one
attempt and its own choice of the next gateway.

gRPC's public server has two gaps as well. It shows a connection only after its handshake, so
connections that never finish one cannot be counted. And it can end a call only behind the data
already queued, so it cannot drop a client that has stopped reading.

## What was tried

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

## The choice

Links sit on `io.grpc.internal`'s streams, on both sides. One class, `StreamLink`, serves Netty and
OkHttp, dialling and listening. The wire is still plain gRPC: `LinkTest` talks to both listeners with
a stock client.

The price is an interface that gRPC may change in any release. Two small classes in gRPC's own
packages, `OkHttpBridge` and `NettyBridge`, reach three package-private members. Reflection would do
the same, but would fail at run time and under Android's shrinker, where these fail to compile. An
app that embeds the client must use the gRPC version that it was built with.

## What went wrong

- I assumed that grpc-okhttp holds a stream until it has connected, as grpc-netty does. It throws
  "Pending streams detected during transport start" instead, and the link hangs. The stream now
  starts when the transport's connecting task ends.
- That fix still failed once in about 900 syncs of `port-small.json` on a loaded machine. The
  transport queues its last connecting step after the first, and the handshake could be over before
  the dialling thread had queued it. Its tasks are now held back until its start has returned.
- gRPC answers an oversized frame with a bare reset. The listener therefore counts each frame's bytes
  itself, and ends the call with a reason. The same count keeps a stranger's first frame under 64 KiB.

## Back-pressure

`Link` has no way to say "not now", and a node's listener only queues frames for the gateway's loop,
so a fast sender could fill the heap. After each 512 KiB, a link asks gRPC for the next frame from a
task on that same loop. A sender thus waits whenever the loop is behind, and the protocol classes
need not know.

## Server CPU for each connection

After 6,000 connections a node still spent about 2.6 ms on each. In a profile, 37% was compiled Java,
26% the kernel, 20% the JVM itself (mostly its compiler) and only 12% BoringSSL. Two helper pools
took 18%, so the handshake and the closing of a link now stay on Netty's thread. Side by side, over
four runs of 1,000, that gave 2.9 ms against 3.1 ms: less than the profile promised, and close to the
noise.
