# A new passphrase needs a new store key

From the fault report: an old `key` file opened data written after `device passphrase`, since only the
lock around the store key changed.

A new key for new rows alone would cost nothing, but the old rows include the device's identity, with
which the holder of the old file could sync. So every row is encrypted again. One transaction would need a
log as large as the store. Instead the key file holds both keys under the new lock, rows move in steps of
4 MiB, and the old key is dropped last. An opening that finds two keys finishes the job.

A store of 511 MB (one attachment of 500 MB and 50,000 small documents), as a whole command with fsync,
on a 32-core AMD EPYC VM at a load of about 35:

| | Seconds |
| --- | --- |
| The released build, three runs | 0.67 to 0.73 |
| Encrypting again, three runs | 4.4 to 4.7 |
| The first `status` after a SIGKILL 3 s into it | 4.4 |
| The next `status` | 0.85 |

The released build read the attachment back intact afterwards, so the stored format is unchanged.

Two things had relied on a store key that never changed. `peer serve` reopened the store with the key
that it remembered, and now notices a changed key file and stops serving. And `device salvage`, given an
old key file, would have found every row damaged and deleted it. It now refuses when no row opens.
