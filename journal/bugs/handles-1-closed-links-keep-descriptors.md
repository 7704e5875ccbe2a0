# Closed links kept two file descriptors each

Status: fixed.

A study of 0.3.0 had 600 tablets come and go, and all three nodes ran out of descriptors within half a second. Conscrypt opens a pipe for each TLS engine.
Closing both directions frees the engine only if its last output has been taken, and nobody took the `close_notify`. The pipe waited for a finalizer, and so
for a full collection, which the node's heap flags make rare.

| Option | Result |
| --- | --- |
| Force a collection now and then | The study's control: up to 2,537 descriptors, and a heap that grows at each one. It hides the cause. |
| Another TLS library | Not tried. It would also save two descriptors for each open link, but replaces the whole network layer. |
| **Take the engine's last output and throw it away** | Chosen. The same trial peaks at 1,367 descriptors over 19,300 links, and ends at 65. After 307 plain syncs a node has 52 files open; the study saw 669. |

The same two calls stood in the device's `TlsStream`, with the same wrong comment, so both now use `Tls.release`. Reading that code showed two more ways to
drop an engine, which are mended but have no test: the loser of a race between routes, and a socket that was closed before its stream was made.

`LinkTest.aClosedLinkKeepsNoFileDescriptor` left 64 to 160 descriptors for 40 links before the fix, and `aFailedHandshakeKeepsNoFileDescriptor` left 40.

Each dial still makes an `SSLContext`, whose native memory only a finalizer frees. It holds no descriptor.
[K18](k18-unexplained-node-memory.md) has the effect on memory.
