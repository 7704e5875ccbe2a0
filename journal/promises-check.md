# Checking the promises after the sync path was rebuilt

**Problem.** Since 96df573 nearly every step of a sync has changed: an unsigned stream from one replica, a query to one,
leased reads at two, one answer for each node, batched pushes, spared nodes, announcements, a pool of workers, the
segment log, and files of bodies. The old checks were written for the old path, so a clean run might only mean that they
no longer look in the right place. This check was made without a hand in that code.

**Result.** No breach of P1 to P5. One breach of a promise that follows from them, one false alarm in the simulation's
checker, and one rule that no test guarded. All three are mended.

## What is promised, and how it could now break

| Promise | Way to break it | Why it holds |
| --- | --- | --- |
| P1, and "saved" | The one queried replica says that it has an item | That only turns a body into an id. The ack still takes two receipts. |
| P1 | A killed process left rows in the page cache, and the next one vouches for them | `Replay` writes them again and fsyncs before the store opens. |
| P1, the third copy | A resting follower misses an announcement | They are numbered, and a gap or silence makes it read the feed. |
| Catching up before voting | A resumed process has an old disk | The mark is set after each fsync and before any reply, and is in no copy of the disk. |
| P2 | A gateway forges a stream or a push | Only a verified item can be stored, and its id must be the listed one. |
| P2, P3 | A crash parts a device's row from its body | The body's file is fsynced before the row is written. |
| P4 | A false unsigned listing moves a cursor past an item | The device hashes the ids itself, so no true log passes through that cursor. |
| P4 | An ack uses the replica that gave no lease | It needs a second, which gave one. |
| P4 | Shards add to one answer at different moments | Each takes its lease when it lists, after the device started its clock. The rest is delay. |
| P4 | A hedge or a lost release | Either only makes a lease last longer. |
| P4 | Later, unsigned pages of a listing | Asking for one gives up the lease, so that round is not the last. |
| P5 | The segment log | It holds the same ciphertext. The recorder's marker text was in no node's file, in the two runs that were searched. |
| A loss is found out | The query | **It did not hold.** |

Removals, held edits, freeing, views and moves were not read again; `chaos` checks them. A gateway that lies can still end a
lease early, as it could before. That is outside P4, and such a sync still has all that was acked before its last round.

## What was found

**A loss that nobody was told of.** It takes a quorum to say that an acked item is gone. An upload that had asked one
replica got that word only in the replies to its bodies. If the link dropped just then, the data was back, the next try
found nothing missing, and there was no warning and no proof. `aLossIsReportedThoughTheLinkDropsAsTheItemsGoUpAgain` saw 0
losses of 3. Now a space with items that were acked before is offered to all three (f67fd85). That takes no more round trips.

**Nothing tested "shown only after its fsync" for reads.** With the wait taken out of `Reads`, or out of `Watchers`, 600
seeds passed. `StalledDiskStoriesTest` stalls every disk and looks for the item's id in every frame. It fails for each of an
early answer, push and stream. Its first version passed with the early answer: a simulated fsync blocks on the test's own
stack, so the test's `sleep` outlasted the stall and the reader came too late. Only planting the fault showed that.

**A false alarm.** Seed 4265 at 6249be0 failed as P4 with nothing planted. A sync had stored an edit behind a rotten one
and broken off. The next was access-only, and the checker wanted that edit shown, which P2 forbids. It excused absent
bundles in such a sync, and now also those that wait for one (da11277). Full syncs are checked as before.

**No local node started** at ec42486, whose initial heap was above the `-Xmx` that `chaos` gives. 6249be0 had mended that.

## The records

[promises.md](../docs/promises.md#results) has the five `chaos` runs: 180 faults, 20,827 syncs, no violation. Two more tries, at
ec42486, ended before their nodes started.

`chaos` has few devices, and a kill leaves the page cache. So a throw-away recorder ran many devices through the public API,
each in two spaces, and one in seven subscribed. A preloaded library made `fsync` hang on one, two or all three nodes, or
take 150 ms on one. Nodes were also killed during a hang, killed in pairs, paused, cut off and wiped. A script then checked P4
to the nanosecond, that every edit was acked and reached every member, and that final states agreed. An edit made during a
hang of two nodes must have no ack before it ends, and during a hang of three no other device may get it.

| Commit | Devices | Faults | Changes | Syncs (completed) | P4 comparisons | Edits during such hangs | Violations |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 6249be0 | 160 | 20 | 19,317 | 19,643 (19,547) | 289,755 | 613 | 0 |
| 0a9a673 | 320 | 29 | 52,613 | 53,284 (52,870) | 789,195 | 1,861 | 0 |
| afac46f | 160 | 17 | 16,870 | 16,973 (16,858) | 253,050 | 691 | 0 |

With the early push planted, one hang gave it 5 violations, and with the early answer 2.

At 0a9a673, `fleet run` had no violation on `smoke.json` with seeds 1 to 3. Nor had it on `overload/300-a-second.json` with a
pause, a kill and an isolation added, run once with a core for each server and once with all three on one core. The median
waits there were 6 s and 29 s, on a busy machine.

No real power was cut in any of these runs.

## Planted faults

Every patch still applied. At 6249be0, `chaos/plant` caught its 10. Seeds caught all 7 of moves, and 21 of the other 23 within
3,000. The last two, an ignored count and an ignored run in the mark, took seeds 3,631 and 6,887. They had taken 806 and 2,047, and
`RestartStoriesTest` catches both at once. The new ones:

| Planted fault | First seed | Caught as |
| --- | --: | --- |
| The queried replica's word is an ack | 4 | P1 |
| Only the replica that streams takes the lease | 41 | P4 |
| After a stream, the second answer is not pulled | 65 | P4 |
| A follower never acts on an announcement | 353 | No third copy |
| An answer, or a push, before the fsync | None in 600 | `StalledDiskStoriesTest`, and the recorder |
| An unsigned "my log has changed" moves the cursor to the end | None in 600 | Not kept |

The last is probably masked: a cursor that has passed more or fewer entries than it has items is dropped. That was not confirmed.

## Are the changed tests as strict?

| Test | Change since 7c4e2a2~1 | Verdict |
| --- | --- | --- |
| `SlowLinkStoriesTest` | Fewer round trips; counts bodies received, not requests sent | Stricter |
| `MoveStoriesTest` | The restart beside a dead node is now a reboot; a gateway is kept in the dark for longer | As strict. A plain restart now resumes by design, and `RestartStoriesTest` has it. |
| `LostHistoryStoriesTest` | Skips a replica that has no cursor | As strict |
| `BusyGatewayStoriesTest` | Watches bodies, not requests; the story of being sent on from a line went with that feature | The rest is as strict. Sparing a slow node has only `ReceptionTest`, which covers sending devices on but not the choice of replicas. |
| `StoredFormatsTest` | Counts only the writer's snapshot | As strict about what the release stored. It no longer notices another author's. |
| `Witness`, at 9d0d2e8 | Counts a replaced process's disk; excuses a removed device's damaged item that two replicas fsynced | Each is looser, but only in the case that it names. |
