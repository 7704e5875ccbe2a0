# field7-12: one flipped bit in its index made a mirror useless

- **Found by** a tester, with `field7-12-one-flipped-bit-leaves-a-current-mirror-unable-to-found.py`.
- **How it showed.** The mirror ran on as current, or exited at each start, and `mirror found` always failed.
- **Cause.** RocksDB checks a block only when it reads it. Nothing set a mirror's store aside, and founding had no way round a bad block.
- **Fix.** The index is verified at each start and audit. A damaged store is set aside by the nodes' code, and a new one is filled from its bare bodies, before the cluster is asked for the rest. Founding does the same in a scratch folder. See [the decision](../what-current-means.md).
- **Test.** `MirrorFilesTest`: a flipped bit, zeros, a cut and a deletion, in a table, the manifest and both kinds of segment.
- **Cost.** A start reads the whole index. Rebuilding checks every signature again, and needs room for a second copy. The mirror keeps one more file, `revocations`.
