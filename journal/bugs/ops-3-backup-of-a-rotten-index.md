# A backup copied a rotten index under fresh checksums

Status: fixed.

The tester of the operator's tools flipped a bit in one of a node's index tables. The backup was "made" and "restored", and the restored node could never use its store.

A backup checksums files as it reads them, so it vouched for the rot. It now has RocksDB check every block of the checkpoint's tables first, and fails, saying that the node's own index is damaged.
That is one more reading of the index, which `--mib-per-second` does not pace.

The tester also proposed to check the segments' frames. I did not: a rotten body spoils only its item, which a restored node names and fetches from a peer or a device, and refusing would
leave the operator with no new backup of all the rest.

Test: `BackupsTest.aBackupOfARottenIndexFailsAndTheNodeShowsThatUntilOneSucceeds`.
