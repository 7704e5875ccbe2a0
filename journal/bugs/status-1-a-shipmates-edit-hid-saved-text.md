# status-1: a shipmate's edit kept a report `on_device` while its photos went up

Status: fixed. No release had it, and it erred on the safe side.

In [the check of the promises](../recorded-runs-of-0.4.0.md), the device on the thin link mostly went from `on_device` straight to `saved`.

**Cause.** The records had 459 readings with a photo unsent and all the device's own edits acked. All 435 that said `on_device` showed a new edit by someone else, and all 21 without one said `text_saved`.
A sync downloads from one replica while it uploads, and asked a quorum only afterwards. So the status was true, but stayed so for as long as the photos took, which can be ten minutes.

**Fix.** Once an upload has lasted a second and has only attachments left, the download beside it reads a quorum, once a second. A shorter sync sends what it did before.

**A wrong first try** read every second, whatever the upload did. The answers then hid an upload whose frames were being lost, and the sync never gave its link up. The simulation and `DiallingStoriesTest` caught that.
Like the reads that it replaces, it now repeats only while the upload waits for the link or for shipmates.

**Test.** `PhotoStoriesTest.aShipmatesEditsLeaveTheTextSavedWhileThePhotosGoUp` failed before, with one photo and with a backlog.
