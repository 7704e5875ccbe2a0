# Knowing which documents need a snapshot

## The problem

A document that gets 200 changes in each of 500 syncs, and is never read, must still load without
replaying them. So the device must count across syncs and restarts. But one sync touches hundreds of
documents, and nothing may be added to the wait for "up to date".

## Options

Thread CPU time of the upkeep after 2,000 changes to 500 documents, from the runs in
[open-bundle.md](open-bundle.md). The exact count is the same code with every change sampled.

| Option | Upkeep, ms | Outcome |
| --- | --: | --- |
| Snapshot only when a document is read | Not measured | Kept as the backstop. Alone, the first read replays everything. |
| An exact count for each document | 3.4, 3.8 | A row read and written for each document touched |
| **Count only changes whose id starts with a zero byte** | 0.19, 0.18 | Chosen. Four samples are about 1,000 changes. |

The sampled tail is random: it passes 3,000 changes about once in 350 times, by calculation. A member
who grinds ids, or a crash before the samples are saved, only costs the next reader one replay.

It has since become [eight samples](device-in-a-storm.md#each-step-alone).

## What we got wrong

- Upkeep first ran inside `sync()`, and then on its own thread but one document to a transaction. On a
  new device, closing after the first sync of 1,000,000 changes took 4.3 s of upkeep, all under the lock
  that an edit or the next sync needs. It now works in steps, saves its progress, and stops for a sync.
- A removal outdates every snapshot in its space, and nothing renewed them until a document grew or was
  read. Upkeep now does. It replays each long document, even where the removal held nothing of it.
  Checking only each author's latest bundle would be cheaper, but is wrong if the author forked its chain.
- A command that writes 100,000 changes exits before the command that syncs them starts, and the
  samples were in memory. Saving a local snapshot of a long document now leaves a durable note.
