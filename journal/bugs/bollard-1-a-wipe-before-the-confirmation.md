# bollard-1: a revoked tablet erased the last copy before a restore was confirmed

**Found** by the tester of wiping. The tablet synced between the start of the restored nodes and `backup confirm`.

**Cause.** The fix of [K22](k22-removed-device-loses-work-unnoticed.md) tells a restore by the generation, which only the confirmation raises.
The device also kept the last generation that it heard, so a gateway with an older map could hide a restore again.

**Fix.** A gateway whose store is restored, empty or long idle says so in its refusal, until it has caught up or its map has the confirmed generation. The device waits meanwhile, and keeps the newest generation that it has heard.

**Test.** `LastCopyStoriesTest.aRevokedTabletKeepsItWhileTheRestoreAwaitsItsConfirmation` and `RestoresTest`.

**Cost.** A tablet that reaches a node which is still catching up is wiped only at a later sync.

**Left.** A gateway speaks only for its own store. If it kept that while two others were restored, it shows nothing until the confirmation.
