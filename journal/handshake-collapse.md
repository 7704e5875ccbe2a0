# When the whole fleet returned, hardly a handshake ended

**Problem.** The first full-size run of `port-return.json` (f7fd48cd, 12 servers, 60 machines of devices) collapsed. In 180 s, 7,422 of 20,000 returning devices finished, at a flat 45 a second, while the servers were 40% idle and their lines empty.
Devices said that the other side had closed the link before any answer. So did nodes: some could not reach a peer for two minutes, and the map went through six changes.

**Cause.** A round accepted up to 64 connections, but ran only 8 steps of handshakes, from one queue. A link needs two or three steps, and joined the back of that queue for each. Past 1,345 silent links the oldest was dropped, and its step stayed in the queue and used up a turn.
So once callers came faster than 8 steps a round, the queue grew without bound and nearly every turn went to a dead link. No earlier storm had come that fast. I had spent the hour before on the line, which these devices never reached.

| Option | Verdict |
| --- | --- |
| Accept only as fast as the node greets | On paper. 4,096 callers then wait in the kernel, in order, for longer than a device or a peer waits for its dial. |
| A port for peers | On paper. It changes every deployment, and saves no device. |
| **Finish what is begun, forget what is dropped, and in a crowd begin the newest** | Kept, in `Greetings`. Answered links give way only to each other, while they are the more. |

Three nodes shared one core, while a program sent them the first message of a handshake and hung up. Twelve real tablets then had 20 s to sync. One run each, on a busy machine, with 8 first steps a round:

| Callers a second | Before | After |
| --: | --- | --- |
| 2,400 | 12 finish, the last in 0.9 s | 12, in 1.2 s |
| 5,400 | **None** | 12, in 9.2 s |
| 9,000 | **None** | 12, in 14.3 s |

At 9,000 most of the core went to accepting, which sets up TLS for links that are then dropped. So a crowd now gets 16 first steps a round. Setting TLS up only at the first step would do better, and was not built.

## The wall behind it

40,000 devices that stay online hold 80,000 links, and twelve nodes with 20,000 descriptors have room for 57,000. Early comers' standby links would have shut the last 11,000 devices out for good, and one node had begun to refuse.
A standby link now says that it is one. It is refused at seven eighths of the room, and closed when a first link needs its place. A device that was refused asks again after two to six minutes, since each try costs a handshake.
