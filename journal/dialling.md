# Reaching the cluster from a ship

The fault report had six ways in which a tablet never got a link, or was told the wrong reason: a proxy, a
name with a silent address, a link that drops large packets, Android 10's TLS, a shrunk build, and another
version. Times here are single runs on a 32-core VM that other programs kept busy.

## Racing addresses

Only a name's first address was dialled. We tried the released command and the new one over real TCP between
two network namespaces, with three addresses for each node and `sync --timeout 15`. Times are the whole command's.

| The link | 96df573 | Now |
| --- | --- | --- |
| Drops all packets to each first address | Ran out of time | Up to date in 2.7 s |
| Carries only IPv6 | Ran out of time | 2.4 s |
| The same, with a round trip of 0.7 s | Ran out of time | 5.4 s |

RFC 8305 races only TCP's handshake. We race to the end of TLS's, since an address that accepts and then says
nothing, or shows another certificate, is as useless as one that drops packets. On a link slower than the head
start of 250 ms, that costs a handshake for each address that works. We thought of a longer head start once TCP
has connected, and did not build it: by satellite the second address has started before the first connects.

**A bug that the race brought.** A link counted the losers' handshakes too. The device compares its count with
the gateway's to know that a request has arrived, so after a race a lost request never looked delivered. We found
that by reading, and a test then showed 722 bytes against 409. An open link now counts only the winner's.

Nodes still dial only a name's first address. Moving on after each failure would be a few lines, but a peer's
restart is a failure too, and would then cost the 5 s that a silent second address takes. That was not built.

## The proxy

| Option | Result |
| --- | --- |
| The JDK's `new Socket(Proxy)` | Not built. It reads no `https_proxy`, and takes a login only from the process's one `Authenticator`. |
| Our own `CONNECT`, and nothing else if a proxy is set | Not built. 0.1.0 dialled straight, so a machine whose proxy allows only port 443 would stop syncing at the upgrade. So would a tablet that goes ashore. |
| **Our own `CONNECT`, with a second's head start on a straight dial** | Kept. It is one more entrant in the same race. |

A device with its own socket factory uses no proxy. That needs no new option, and keeps the fleet's traffic,
which has such factories, away from any proxy that its machines name.

## An engine in place of `SSLSocket`

Conscrypt 2.2.1's socket reads the file descriptor of the socket beneath. Ours was a wrapper that counted bytes,
whose own descriptor was never connected. Handing over the real socket would lose the count, which tells a slow
link from a dead one. So the device now drives an `SSLEngine` over the socket's streams, as nodes already do over
channels. It is about as long as the wrapper was.

Both ends in one JVM with Conscrypt 2.9, in ms of thread CPU, alternating:

| | 96df573 | Now |
| --- | --- | --- |
| Opening a link | 3.77, 3.48, 3.98 | 3.81, 3.59, 3.46 |
| A megabyte there and back | 4.91, 5.53, 5.73 | 5.76, 5.36, 5.01 |

## Advice

The advice to fetch a new `cluster.json` was added to any failure after five dials. And if every dial only hung,
there was no failure to add it to: with large packets dropped, 96df573 said only that it ran out of time in our
runs of 15 s. Advice now comes from what was seen. A link that has sent bytes has connected, so if two nodes
then stall, small packets pass and others do not. Frozen nodes look the same, and the words say so.

## Versions

A node that finishes TLS under the map's certificate is alive, whatever it does next. If it then hangs up without
a byte, the status calls it `incompatible`, and no longer advises declaring it lost. Our own nodes did just that
while their stores were closed, so they now say goodbye first.

The words of a tablet built at 3eb1dc5 cannot be changed, but gRPC prints a GOAWAY frame's text. So a node agrees
to HTTP/2 if asked, and sends that one frame. With the real build, "Unexpected protocol:" became "this node has
blindrelay 0.2.0, and was dialled by an early build of 0.1.0 that speaks gRPC; upgrade that device or node".

## Which rules the connector needs

`Connector` had 427 lines, and one timer for hedging, retrying and watching. Dialling, the order of turns and
advice are now classes of their own. The order had been made afresh in four places, and now follows the map in one.

We then took out thirteen rules, one at a time, and ran the simulation's 87 stories. We expected most to fail
some story. Two did.

| Rule taken out | A story failed | Outcome |
| --- | --- | --- |
| The wait before a hedge doubles | Six | Kept |
| Those who lost a race have their turns again | One | Kept |
| After a new map, go on from the present gateway | No | Deleted. At worst one gateway is dialled twice. |
| At most three dials at once | No | Kept, with a new story |
| The first three failures are retried at once; progress resets that count | No | The same |
| Retries follow the length of the outage | No | The same; see [slow-links.md](slow-links.md) |
| A device that was being served goes first; only after a short outage | No | The same |
| It goes back and insists; progress forgets that | No | The same |
| A standby avoids the first link's gateway | No | The same |
| The node that the scout found is dialled next | No | The same |

For each of the other ten we could say what a user would lose, so we wrote that down in `DiallingStoriesTest`, and
checked that each is now missed when taken out. That is less deleting than we set out to do. The seeded runs were
left out of this, since they took three minutes for each rule.

## Keep rules

The test shrinks and obfuscates an app with only the rules that it finds in the jars. The fault report named
protobuf's fields and the map's records. Enums need a rule too: without it an `EnumMap` has no keys. The test
passed once with ProGuard's optimizer, in 45 s, and runs without it.

With the map's rule taken out, one run of the app hung for 300 s and printed nothing, while the machine was far
overloaded. We have no stack from it, and 376 more runs of such a build all ended with "it has no nodes". The
cause is unknown. The test now has the app print its threads if it hangs.
