# field-1: a folder that was copied back in place took a vouch

Status: fixed. Found by a study that the project was given.

**Seen.** A stopped node's folder was put back with `cp -a` over the files that were there. After a power cut the node took `cluster vouch`, and a tablet said "up to date" without an acked edit.

**Cause.** A copy was known only by the inode of `last-fsync`. `cp` overwrites in place, and ext4 gives `tar -x` the number that it has just freed.

| Evidence | `cp` | `cp -a`, `tar -x` | `rsync -a --inplace` |
| --- | --- | --- | --- |
| The inode | Misses | Misses | Misses |
| The change time of a file that the node writes once | Sees | Sees | Misses: it skips an unchanged file |
| The note's change time is later than its modified time | Misses | Sees | Sees |

My first plan had only the second row, as devices do. `FolderStamp` uses all three, and `FsyncNoteTest` plays each kind of tool.

**The price.** A `chown -R` of the folder counts as a copy, so that node takes no vouch until it has caught up once. The pods' `fsGroupChangePolicy` already avoids it.
A snapshot of the whole disk keeps every time, and still passes: that is ledger-25, which only other machines' notes can end.
