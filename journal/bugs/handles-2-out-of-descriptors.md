# A node that ran out of file descriptors exited

Status: fixed.

When Conscrypt cannot open its pipe it throws a `RuntimeException`, which ended the reactor and the process. The limit of 16,384 connections assumed one
descriptor a link. A link takes three, so the unit's 20,000 ran out at about 6,600 links, as a study of 0.3.0 found.

The options were weighed on paper.

| Option | Why not |
| --- | --- |
| Catch the exception | It is needed, but links would still take the last descriptor, and the store would fail at its next file. |
| Raise the unit's limit | It is needed too, but nodes also run without the unit. |
| One cap, worked out from the limit | When a node restarts, its tablets fill the others. It could then not link to them to catch up. |
| **One count of links with three thresholds, from the limit** | Chosen, as `LinkBudget`. Devices are refused first, then other callers, then the node's own dials. |

A link counts until its engine is freed, not until it is dropped. One turn accepts 64 connections, and those that gave way are only freed after it.
A device is known by its first frame, so refusing it costs a handshake. A caller that only claims to be a node can use the peers' room until it is checked.

With a limit of 300 and 400 idle connections to each of three nodes, the study saw all exit within 5 s. Now they use 0.2 s of CPU in 12 s, and serve again.
The full 16,384 links were not tried, since the test machine allows a process 20,000 descriptors.

`AlertsTest` ties the unit's limit, the budget and the alert together. In the same file of rules, one failed scrape restarted the two days of `BackupNeverMade`.
It now reads `last_over_time` of a day. In `promtool test rules`, with one failed scrape a day, it fires.
