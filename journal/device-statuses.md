# How administrators learn each device's status

**Problem.** In a trial with 2,000 tablets (from a study that the project was given, not our own), the 1,900 that had synced and the 100 that had never joined all read `enrolled`. Nothing said who had heard of a revocation or an erasure.
A status must cost the port sync nothing, and must never mislead.

## Where it is kept

| Option | Why, or why not |
| --- | --- |
| An item in a space | Items only grow, and each costs three signature checks, three fsyncs and receipts. Shipmates could read it. |
| The mailbox for requests to join | It is in memory, and emptied on delivery. |
| Three replicas, written in batches | A lost node would lose nothing. But it needs frames between nodes, catch-up and moves, for advice that the next sync makes again. |
| **The gateway alone; the reader asks every node** | One map entry for each sync, one unsynced batch a second, and no check: the link has proved the device, and the reader checks the signature. |

So a lost node makes statuses older or unknown. Every filter therefore keeps the devices that no status rules out, and errs towards naming too many.

## Whose key

Tablets know only signing keys of administrators, and the recovery key, which no administrator holds. So a key has to be handed out.

- *An entry of the revocation list* would travel everywhere by itself. But every organization's list would then have entries, each sync would compare them, and its ack waits for leases.
- *A numbered key, with a list of its readers,* needs a rule for a thief who signs the highest number, and misses one who was promoted later and so got the earlier epochs.
- **The key names the set of revocations that it follows,** and a device uses it only while it has exactly that set. There is no order to get wrong, and it is the rule that epochs already keep.
  The cost: after any revocation an administrator's sync starts a new epoch of the directory, and statuses pause until then.

A device wraps its own key once for each of those, so a sync costs it one signature and one AES-GCM. The number and digest of a space's erasures are in its `SpaceState`, so no access records are loaded for it.

## Which is the newest

A counter would need an fsync in a sync that writes nothing, and a restored or cloned tablet would repeat it. By the device's clock alone, one that once ran ahead would hide all later statuses. By the node's alone, the host could make an old one look fresh. The earlier of the two has neither fault.

## Beside 0.5.0

A node of 0.5.0 refuses an unknown frame, and the device takes that for the end of its link. Having each gateway say that it knows statuses would add a frame to every sync. So the status is a new field of an empty `Release`, and the key goes between nodes as a field of a `Ping`.
A node of 0.5.0 takes any `Release` for that of the link's leases, so a status goes only where none is held: at the end, or in the bulk.

## Listing

`FleetStatusBenchmark`: three nodes and the reader on four cores of a busy machine, in seconds. Each tablet left its status by one real sync, and none was missing.

| | 2,000 devices | 40,000 | 40,000, with tests on the same cores |
| --- | --- | --- | --- |
| Library | 0.7, 0.7, 0.6 | 5.5, 4.9, 4.3 | 8.4, 6.6, 6.7 |
| Local API | 1.7, 0.8, 0.6 | 6.9, 6.0, 4.5 | 17.9, 10.7, 6.6 |
| `device list` | 3.8, 3.6, 2.9 | 10.3, 9.4, 10.3 | 12.7, 14.8, 21.6 |
| `device list --offline` | 2.0, 1.6, 1.9 | 2.0, 1.9, 2.1 | 3.0, 3.5, 2.7 |

On cores that were shared with still more, the command took up to 35 s. The goal was 10 s, and the command misses it narrowly.
A status costs its reader about 0.18 ms for HPKE and 0.17 ms for the signature, so 40,000 take 3.5 s of four cores. The command also unlocks, loads the directory and syncs, with a cold compiler.
Next would be to keep the unwrapped keys, which change only with a revocation. The nodes' CPU for statuses was not measured.

## The simulation's dice

With statuses in every simulated world, all 36 sweeps of seeds passed, and 8 of the 922 tests failed. Four of those were then run on 16 other dice each, with statuses and without:

| Story | Fails without | With |
| --- | --: | --: |
| `aNodeThatWasFrozenIsNoGateway…` | 3 | 6 |
| `typingWithNoNetwork…` | 3 | 6 |
| `pushesKeepToTheRate…` | 7 | 9 |
| `aShipmateWhoDropsOut…` | 11 | 8 |

`eachByteCrossesTheShipsLinkOnce` failed on 1 of 11 dice without, and 2 of 5 with; those two also failed with no status in the bulk. They depend on the dice, whatever shifts those. So statuses have seeds of their own, as crews and sites do, and the other stories keep their dice.

## What a tester found

A status counted unsent work by itself, and so left out two things that the tablet's own `status` counts: a report that the host had lost, and a photo that a salvage keeps. Both now share that count.
A reader that lacked an erasure took everyone to have heard of all. It now says when any status knows of more than it does.
