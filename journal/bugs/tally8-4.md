# tally8-3, tally8-4: a restart at sea held up a report until port

Status: fixed, but for a key that came at sea.

**Found** by the tester of [ledger7-8](ledger7-8-a-resent-write-was-made-twice.md)'s fix, which caused it. No release had it. On any ship that a colleague had once left, a write that the page had queued across a restart was refused, with all typing behind it. So was every write for an hour after a fast clock was put right.

**Cause.** That fix judged by the edited version whether an earlier try had today's key. Most reports are older than the last key, so it nearly always doubted.

**Fix.** A try differs only if the key or the grant came after the rollback. The device now notes the context under which it last caught up in a space. That context is either from before any rollback, or was followed by a sync, which brings the earlier try.

| Option | Why not |
| --- | --- |
| The page gives a refused write a new id | Brings back the doubled row, also where the key had not changed. |
| Doubt only keys that came since the opening | `file read` is a process of its own. |
| Take the first fix out | Opens ledger7-8 again. |

**Test.** `ResentEditStoriesTest.aRestartAtSeaHoldsUpNoWriteUnderAKeyThatASyncBrought`.

**Left.** If the key came from a shipmate or a file, or the tablet has not synced since it was upgraded, such a write still waits for a sync.
