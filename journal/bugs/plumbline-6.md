# plumbline-6: a flipped bit takes the cluster back to an old map

Status: fixed.

**Found** by a tester, with `plumbline-6-a-flipped-bit-takes-the-cluster-back-to-an-old-map.py`. One bit in a stopped node's `membership.json` makes version 11 into 51. The other nodes adopt its old placement.

**Cause.** The file had no checksum.

**Fix.** It and `own-store` begin with a CRC-32C of the rest. A node with a damaged one does not start, and says where to get another. A node reads `cluster.json` only until the first decision.

**Test.** `StoreTrustTest.noFlippedBitChangesWhatTheFolderSaysOfItsMapOrItsStore`.

**Cost.** One more member in both files, which 0.6.0 passes over. A file that 0.6.0 wrote is unchecked until the next decision.
