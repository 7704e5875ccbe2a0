# Gateway, replica and sync as modules

## The problem

`replica` was one package of 60 classes. The gateway reached into the shards through fields
(`gateway.neighbours.news`, `shards.standing`), and the shards named the node that contained them. The
device's sync shared a package with the threads that run it, and only a comment said that it had none.

## The server

| Option | Outcome |
| --- | --- |
| `gateway` depends on `replica`, where the shared types stay | Not built. It needs one module fewer, but the gateway could still call the shards. |
| **`host` beneath both, and `node` above both** (8f984e1) | Chosen. The compiler keeps them apart. |

The seam is `Nodes`, with six methods. The outgoing links are the node's and not the gateway's, since
catch-up uses them too.

## The device

The sync took and returned documented types of `org.blindrelay.client`, such as `SyncOptions`.

| Option | Outcome |
| --- | --- |
| Move those types into the new jar, under their old names | Not built. A package in two jars does not load on the module path, and the client's Javadoc would lose them. |
| **Small types of the sync's own, which the client converts** (a0baaa9) | Chosen. A new field of a result must now be added in two places. |

`DeterminismTest` searches the compiled classes of six modules for threads, sockets, files, clocks and
unseeded dice. It allows locks and atomics, since links and loops call in from other threads.

## Background sync

Its decisions lay between two executors, so no seed had ever run them. They are now five states on a loop
(2245f5f), and a quarter of the runs draw them. The first 2,000 seeds without moves passed, with 1,338 background
syncs, and we took the old logic for sound.

It was not. Seed 100,000,176, with moves, left a device without a link for the whole calm. A background sync hung
up at the sixth failed dial, and the sixth dial is the one that starts the search for a newer map. So a device
whose nodes had all been replaced, or had new keys, never came back unless its application also called `sync`.

| Option | Outcome |
| --- | --- |
| Always search for some seconds | Not built. With no network, the user would wait that long to be told. |
| Hang up when the search has been round once | Not built. A round of a thousand addresses takes four minutes. |
| **Each failure lets the next attempt search longer, from 1 to 16 s** (7639ad5) | Chosen. The first failure shows as soon as before. |

During this work two of `GarbledFramesTest`'s seeds, whose draws had shifted, also found that a query which named
a node outside the map made the gateway throw.

## Types and invariants

`Holdings` already took only a `Verified`, but the store beneath it took any item, and three callers went round
`Holdings`: freeing a space, and two loaders of test data. They now verify. Parts need no such type, since a
part's id is computed from its bytes.

No invariant was checked in production. Now these are: an item is stored in its own space; an ack has two
receipts; a receipt waits for leases; a node's map never goes back; only a pass completes a sync, with all that
it stored fsynced; and only caches follow that. Three planted faults would trip over these before the
simulation's own checks saw them, so their patches remove the invariant too. Seeds 1, 1 and 13 still catch them.
