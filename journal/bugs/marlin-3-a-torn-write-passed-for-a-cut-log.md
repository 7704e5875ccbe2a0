# marlin-3: A torn write passes for a cut log

Status: open. A fix was built and taken out again. `known-bugs/run marlin-3` shows it.

**Found by** the tester of the fixes on devices. Under 0.4.0 a write failed for lack of room, and the app was killed. The upgraded device asks for a salvage though nothing was lost, and then refuses the retry until it has synced.
The fix of [cleat-6](cleat-6-half-of-an-old-log-went-in-silence.md) caused it.

**Cause.** An earlier release's log that ends inside a page, after a whole commit, counts as cut. A full disk and a power cut can leave just that.

**What failed.** Those end at a multiple of 512 bytes, so the fix let such a log open. But a copy that breaks off ends there too, and the two files are the same byte for byte.
So the fix brought back most of cleat-6, and needed that bug's test turned round. The tester of the newest fixes lost four edits of six that way (gimbal-5). Of a needless salvage and a silent loss, the salvage stays.
This release's own logs have a note of their end, and need neither.
