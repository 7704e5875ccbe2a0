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

Five `chaos` runs had 180 faults, 20,827 syncs and no violation. Two more tries, at ec42486, ended before their nodes started.

| `blindrelay chaos` | Commit | Changes | Syncs (completed) | Removals | P4 comparisons | Violations |
| --- | --- | --: | --: | --: | --: | --: |
| `--extras --faults 42 --seed 104` | afac46f | 7,137 | 4,432 (3,738) | 73 | 93,535 | 0 |
| `--extras --moves --nodes 5 --faults 24 --seed 105` | afac46f | 7,167 | 4,628 (3,965) | 90 | 87,309 | 0 |
| `--extras --faults 36 --seed 103` | 0a9a673 | 6,023 | 3,871 (3,245) | 65 | 78,394 | 0 |
| `--extras --faults 48 --seed 101` | 6249be0 | 8,166 | 4,975 (4,153) | 83 | 97,869 | 0 |
| `--extras --moves --nodes 5 --faults 30 --seed 102` | 6249be0 | 4,516 | 2,921 (2,351) | 52 | 51,861 | 0 |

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

## A second check

This one covers b3eb6dd to 4940a54, again without a hand in the code. It found no breach of P1 to P5, and two faults, both mended.

| What is new | Its promise | How it was checked |
| --- | --- | --- |
| A resumed replica votes while it is behind | P1 and P4, also when it is one of only two | Restarts beside a dead, frozen or wiped node |
| Reservations | No ack rests on them, and a holder that drops out stops nobody | Crews of five on one link, one of whom gives up early |
| Overtaking | Its acks are like any others | Edits during an upload of photos |
| "Current as of" | All is saved, and all that was acked before that time is here | A round trip of 4.4 s |
| Held replies, paced fsyncs | They cost only time | Hung and crawling fsyncs |
| Moving between lines | The same | Most devices start their syncs together, every 4 s |

### What was found

**A courier could restart its gateway.** Both `chaos --extras` runs at 083b9eb failed, with 19 and 4 restarts. A courier's gate makes its next request
inside the call that hands it a receipt. If the gateway answered that at once, `Replies` changed under its own loop. The runs without `--extras`
have no courier, and passed. We first suspected a race between workers. `RepliesTest` failed the same way, and both seeds pass since 8f5ffbe.

**Steady typing kept a sync from ending.** This came from reading. A round in which `Overtaking` seals an edit cannot be the last, and any
round above 32 KiB counts as bulk. Our guess that 80 spaces would make every read that large was wrong. In the simulation, with two edits a second for 60 s and a round trip of 600 ms:

| Spaces | 17 | 60 | 150 | 250 | 400 |
| --- | --: | --: | --: | --: | --: |
| Syncs that completed | 41 | 38 | 36 | 3 | 0 |

The edits were saved all the same. Counting only bodies as bulk would leave the case in which every round has bodies. So now at most
three rounds of a sync are overtaken (b3bb239). The price is that an edit in a fourth waits for the bulk.

**Left as they are.**

- With a fault every 10 s or so, 16 syncs over the 4.4 s link ran into their timeout of 150 s in the last two runs. Without faults they took 19 to 31 s. Each
  late round holds a lease of 4 s, so some also used up their allowance, and were refused leases for a while.
- One sync on loopback, of about 32,000, ended with only "current as of". That claim was true. We did not record why it ended.
- An online device's listener may hear of an item up to 6 s before it hears of one that the item needs. We take the cause to be that pushes and syncs report separately.

### The records

[Another file](earlier-fault-runs.md) has the `chaos` runs. A further one was stopped early, for lack of disk space. At 4940a54, 1,500 seeds
from 9,000,000 and 300 from 109,000,000 passed. At b3bb239 so did 180 of `GarbledFramesTest`.

The recorder was written anew, with three nodes. It also checks each photo's bytes, and that all three replicas end with every acked item.

| Commit | Cores a node | Devices | Faults | Changes | Syncs (up to date) | P4 comparisons | "Current as of" | Edits with no quorum | Violations |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 083b9eb | 2 | 320 | 15 | 12,524 | 12,461 (11,970) | 2,112,904 | 24 | 543 | 23; see below |
| 8f5ffbe | 2 | 320 | 15 | 17,444 | 17,092 (16,406) | 4,012,571 | 30 | 430 | 0 |
| b3bb239 | 1 | 280 | 13 | 13,412 | 13,063 (12,560) | 2,681,419 | 18 | 444 | 0 |

The first run judged P2 by the order in which listeners heard of items. The others read each store's log. They saw the listeners' order
reversed 63 times, and the log's never, so we take the 23 for false alarms. Of 1,499 edits made behind a photo, 1,273 were acked at least 300 ms before it. With `no-lease.patch`
the recorder found 518 breaches of P4 in 3,795 syncs.

### Are the changed tests as strict?

| Test | Change | Verdict |
| --- | --- | --- |
| `CATCH_UP`, `FirstVotes` | A resumed node is audited once it says that it has caught up, and at its first vote for what preceded a lost disk | Looser for a resumed node, as the rule now is, and the same for any other. It catches `vote-at-once` and `any-disk-resumes`. |
| `RestartStoriesTest` | The story of fetching before voting went with that rule | Otherwise stricter. It catches an ignored lease, a late mark and an old disk. Only a seed (336) catches a mark that is believed for leases alone. |
| The simulation's `Shown` | After a removal, an edit also shows if a conflict offers it in its place | Looser there, and for any edit of that space, not only one that was held. Stricter in that all of an edit must show, and held work is admitted at the end. Seed 33 catches `covered-work-not-offered`. |
| Three planted patches | They also remove an invariant | As strict: the checker must catch them, not the product. It does, at seeds 1, 1 and 11. |
| `BusyGatewayStoriesTest` | 240 devices for 64 places | As strict: the same ratio and limits |
| `MoveStoriesTest` | Waits for two answers | As strict. It fails as P4 with `finish-before-lease-cap`. |
| `LanesTest` | The first bulk put shares the live edit's fsync | As strict about the order |
| `NothingHiddenTest` | The query need not find exactly one document | Slightly looser, since other tests share the space. It checks every row, and one conflict more. |
| `ReceptionTest`, `AdmissionTest` | Sending devices on from a slow node went with that feature | The line's rules are still tested, with the new ones. |
| `UndoModelTest`, `ReversalTest` | More seeds, and the model now demands conflicts | Read only in outline. No seed was dropped. |
