# berth8-3: a joiner on a satellite link is never up to date, though nobody writes (CAUSED by the fix of joiner-short)

Status: open. This is its tester's account; no fix has been tried.

**Steps.** A metered newcomer joins a long history over a round trip of 1.5 s. The space is quiet.
**Seen.** Five syncs of five, in two rigs, ran out of their 60 s, at 111 to 134 KB each: "answers come after their leases have run out".
0.6.0 on the same link was up to date five times of five (25, 29 and 8 s where timed). At 0.1 s it holds, but the first sync takes 105 KB against 55, and the idle second one 27 KB against 5 (three times).
A joiner that first joined on a fast link was then up to date at 1.5 s, once, in 19 s.
**Promise.** SAV13 and ship-links: only above 3.5 s is "up to date" out of reach. The journal's cost, "Nothing if the space is quiet", is wrong.
**Cause, supposed from the code and the bytes.** `NewestFirst.hasNews` is true if a replica of the last read has no cursor. `catchUp` then lists all the newest reports again, inside a lease of 4 s at most.
`SpaceAhead.passedOver` keeps the cursor from moving unless every listing's first quorum had that replica, so the next round and the next sync can do it all again. I did not trace which replica lacks its cursor.
