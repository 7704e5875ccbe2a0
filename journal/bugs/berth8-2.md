# berth8-2: while a colleague types, a joiner's sync times out, and holds up the colleague's saves (CAUSED by the same fix)

Status: open. This is its tester's account; no fix has been tried.

**Steps.** A metered joiner with its newest reports syncs while the office edits three of them, every 0.4 s.

| Round trip | 0.6.0 | Now |
| --- | --- | --- |
| 0.6 s | up to date, 7 s | up to date, 11 s |
| 1.2 s | up to date, 9 s | out of time at 60 s |
| 1.5 s | up to date, 11 s | out of time at 75 s, twice |
| 2.0 s | up to date, 14 s | "current as of" after 50 s |

It takes lease after lease until the nodes refuse it: "this device's reads have held up too many writes". The office's saves, usually 0.3 s, take 3 to 4 s again and again (0.6.0: 1.2 s at most).
In the app the phase stayed `syncing` for all of 100 s, with no `current_as_of`, and the report stood still for the last 40 s. After the typing stopped, a sync at 0.1 s took 26 s (0.6.0: 3 s).
**Promise.** SAV13, SAV10. The journal admits "only current as of that round", but not a sync that runs to its timeout, or the cost to others.
**Cause.** `Pass.done` runs `catchUp`, up to three more round trips, under a lease that `Pacing` sizes for the read alone and caps at 4 s. Late rounds are tried again.
A way out: if the lease cannot cover it, release it and mark the reports stale, or end at once as "current as of".
