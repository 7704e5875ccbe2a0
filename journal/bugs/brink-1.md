# brink-1: fsyncs of 0.8 s stopped all saves

**Found** by the tester of the system's limits, with `brink-1-slow-disks-choke-saves-and-restart-the-nodes.py`. At ten edits a second, half were unsaved after 90 s, and sound nodes restarted themselves.

**Cause.** To keep replies from piling up behind a disk that hangs, a shard that had waited 250 ms called `sync()` itself, for every further reply. None of those fsyncs was shared, none released a reply, and the notaries' fsyncs queued behind them.

**Fix.** A shard never fsyncs. `GroupCommit` weighs what waits, and `Lanes` starts no request while that exceeds the shard's share of the buffers. The lanes are bounded, so they push back. The timer is gone.

| Option | Why |
| --- | --- |
| Stop the lanes while an fsync is overdue, as the study of causes proposed | Not built. It keeps the timer, and bounds time and not memory. At 0.8 s a shard would stand for 550 ms of each fsync, with peers' announcements in the lane, however little waits. |
| **Stop them when too many bytes wait** | Chosen. A quiet node with a slow disk never stops, and a slow notary is covered too. |

**Tests.** `GroupCommitTest.aShardNeverFsyncsByItselfHoweverLongTheDiskTakes`, and `LanesTest.aDiskOrANotaryThatHangsFillsTheLanesAndNotTheHeap`. The first replaces `aShardStopsPilingUpRepliesBehindAnFsyncThatHangs`, which asserted the very fsync that was the bug; the second asserts what that one was for.

**Result.** The script holds: 948 of 1,020 edits were saved when it ended, the longest waited 26 s, and no node restarted, on a machine with twice as much work as cores.

**Left.** That is still slow. About 100 edits are waiting at any time, so a save takes about 10 s, or twelve fsyncs, where eight were the aim. Devices gave up their gateway 78 times in the 90 s, because a request that has no answer for 3 s counts as lost.
