# brink-8: an app that only watched held up writers

**Found** by the tester of the system's limits, with `brink-8-an-app-that-only-watches-holds-up-writers.py`. Four idle apps on a far link made a near writer's saves 15 times slower.

**Cause.** A second after any pushed item, the app's `SyncWatcher` asked for a whole sync, with leases. It dated from before the background sync confirmed pushes by itself, with one read and no lease.

**Fix.** Deleted, with its timer thread. The app has no policy of its own.

**Test.** `AppStatusTest.aPushedEditIsConfirmedWithNoLeasedSync`.

**Cost.** The app's "up to date as of" no longer moves with each push. In a crowd, a pushed edit stays "on this device only" until the device's turn, as in the library.
