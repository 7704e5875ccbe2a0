# Stopping and starting without slowing a sync

No sync failed when a node was killed even before this work: a device takes the next gateway. The
trouble was the node's return. The slowest sync of each storm fell within 2 s of it, when the node
took devices as their gateway with a cold JVM, while it was catching up.

## Keeping devices off a starting node

| Option | Verdict |
| --- | --- |
| Do not listen until it votes | Its peers use the same port, and a cluster that restarts whole needs them to get through. |
| Refuse every device until it votes | A node may wait for ever in one partition, for a dead peer. If all three did, spaces with a sound quorum would have no gateway. So would a device that can reach only this node. |
| Let the device prefer voting nodes | It learns who votes only after it has connected and asked. |
| **Refuse the `Hello`, unless the device insists** | The device tries two others, and then comes back. The node checks no signature first, so little cold code runs. |

We built only the last. The refusals end after 30 s, so that a node that waits does not cost every
device a second handshake for days. They do not resume once the node has voted, since one that is
taking on a partition is warm.

## Stopping

Sending every device on at once is what a kill does: a sync in mid-upload starts its round again. So a
stopping node sends on only new, queued and idle devices, and gives the rest 5 s. It serves as a replica
until it exits. It hands nothing over, since whatever it has acked is on a second replica already.

## What it gained

Eight devices each edited and synced every 50 ms, while three local nodes were restarted in turn. Three
alternating runs of about 2,200 syncs each, on a 32-core VM that other jobs kept at a load of 38 to 65:

| Restart | Failed | p99, ms | Slowest, ms |
| --- | --: | --- | --- |
| SIGTERM; a starting node sends devices on | 0 | 75, 82, 63 | 158, 329, 169 |
| SIGTERM; a starting node takes them | 0 | 86, 71, 81 | 461, 288, 340 |
| SIGKILL; a starting node sends them on | 0 | 78, 53, 127 | 190, 180, 260 |

Sending on halved the slowest sync in two runs of three, and left p99 alone. A graceful stop cannot be
told from a kill here, where a new connection costs no round trips to speak of and syncs are short. We
expect it to matter on slow links, and have not measured that.

A device that is sent on has already paid for a cold TLS handshake, and sent its first requests.
Refusing within the handshake, by its protocol name, would save the second of those. We did not try it.
