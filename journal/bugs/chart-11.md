# chart-11: a node takes another organization's store

Status: fixed.

**Found** by a tester, with `chart-11-another-firms-disk-in-one-node-stops-the-mirror-for-good.py`. Another firm's disk is mounted in one node for 30 s. Its peers keep the foreign items as damage for good, and the mirror is never current again.

**Cause.** A node took any store in place of its own, as if that were a backup.

**Fix.** A node writes its cluster's key into its store's folder, and never takes a store that names another. The map in the store would not do: it is there only after a first decision, and opening a store writes to it.

**Test.** `SupervisorTest.anotherClustersStoreIsNeverTaken`.

**Cost.** One small file. A store that this release has never opened names no cluster, and is taken as before.
