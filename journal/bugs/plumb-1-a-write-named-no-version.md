# plumb-1: a write named no version

Status: fixed. Found by a study that the project was given.

**Seen.** A program read a report, changed one field and saved it with `PUT`. Meanwhile the background sync had brought a colleague's saved edit, which the `PUT` reverted, with no conflict. A patch without `seen` likewise changed the wrong row.

**Cause.** Both worked on whatever was there, and `PUT` could not even take a version. ledger-14 had mended the same fault for erasures, admissions and rosters.

**The local API** cannot know what its caller read, so it refuses both without `seen`. The word `latest` asks for the old behaviour. A `PUT` of an equal value passes, so a creation can be sent again.
A patch by names, or one that appends, means the same in every version and needs nothing.

**The library** has `put(heads, value)`. For a plain `put`, we weighed what "read" means:

| Who has read | Fault |
| --- | --- |
| Anyone on the device | A listener reads each arrival, so nothing would be refused. |
| This handle | Handles are cheap and made afresh for each call, so programs that read first would be refused. |
| This thread | A sync's listener runs on its caller's thread. |
| **Neither the handle nor the thread is behind** | Chosen. A pool whose threads take turns with fresh handles can still fool it, and must give the heads. |
| Nobody: refuse to change any colleague's value | Sound, but no program that shares a document would work. |

I first counted only other authors' changes as arrivals. That misses a restored tablet's own later edits, so `LastReads` follows the heads and adds what this process writes.
A caller that has read nothing may overwrite only what this device wrote. Telling that reads the snapshot's pages of authors once.

The command opens the device, writes and ends, so nothing can arrive meanwhile, and it overwrites.

**Tests.** With the guard taken out, all six stories of `UnreadEditsTest` fail, and so do three of its 20 seeds. About 30 lines of older tests wrote blindly on purpose, and now say `overwrite`.
