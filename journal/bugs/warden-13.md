# A withdrawn link worked after a restore

**Found** by a tester, with the script `warden-13-a-withdrawn-link-works-after-a-restore.py`.

**How it showed.** The restore lost the withdrawal, and a deputy who had not heard of it let a stranger in.

**Cause.** An answer trusts a complete sync, also with a cluster that has gone back.

**Fix.** An invitation records the cluster's generation, and is refused in any other. `status` says so, and `invitation make` makes new ones. Waiting until the maker has synced would not do, since any administrator may have withdrawn it.

**Test.** `DeadLinksTest.aLinkFromBeforeARestoreIsRefusedSinceItsWithdrawalMayBeLost` failed without the fix.

**Cost.** A restore or a move ends every open link. So does the upgrade, on a cluster that was ever restored or moved, since 0.6.0 recorded no generation. An administrator on 0.6.0 still answers such links.
