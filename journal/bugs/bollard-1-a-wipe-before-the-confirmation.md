# bollard-1: a revoked tablet erased the last copy before a restore was confirmed

**Found** by the tester of wiping. The tablet synced between the start of the restored nodes and `backup confirm`.

**Cause.** The fix of [K22](k22-removed-device-loses-work-unnoticed.md) tells a restore by the generation, which only the confirmation raises.
The device also kept the last generation that it heard, so a gateway with an older map could hide a restore again.

**Fix.** A gateway whose store is restored, empty or long idle says so in its refusal, until it has caught up or its map has the confirmed generation. The device waits meanwhile, and keeps the newest generation that it has heard.

**Test.** `LastCopyStoriesTest.aRevokedTabletKeepsItWhileTheRestoreAwaitsItsConfirmation` and `RestoresTest`.

**Cost.** A tablet that reaches a node which is still catching up is wiped only at a later sync.

## The word of an intact third node

That fix let a gateway speak only for its own store. The tablet still erased if its gateway was intact while two other replicas were restored, or dead and not yet restored.
So it did after `cluster lost --accept-data-loss`, which begins no generation.

**Fix.** Erasing takes positive proof. Before it refuses, the gateway asks all nodes (`StoreCensus`), and a quorum of every partition must say that its stores are whole, under no newer map.
The refusal also names the version that last declared a node lost, and the device compares that with its last complete sync. The charter lists the losses that `Endangered` found harmless, and those do not count.

**Weighed.** Counting every loss needs no list, but each dead disk would then stop the wiping of stolen tablets. Listing the harmful ones would be unsafe, since a voter on 0.4.0 drops the list.
A new generation for an accepted loss would stop every partition until all nodes run.

**Tests.** `DoubleLossStoriesTest.aRevokedTabletKeepsWhatOnlyTheTwoHadAcked` failed in all five cases. `aRevokedTabletErasesWhileOnlyTheThirdIsDown` and `LostSafelyTest` guard the other side.

**Cost.** The refusal takes a round trip between nodes, and a second at most. A gateway asks all nodes at most once a second. A wipe waits while any partition lacks a quorum on 0.5.0.
If a node was declared lost under 0.4.0, a tablet that has not synced since its own upgrade needs `--force`.
