# tally8-6: a salvage brings back a photo that its author detached

Status: open. The fix for salvor-8 caused it.

**Found** by a tester, with `tally8-6-a-salvage-brings-back-a-photo-that-its-author-removed.py`. A tablet attaches a photo, hands its work over, and detaches it. The carrier has rot, is salvaged, and syncs first. The report has the photo again, with no conflict.

**Cause.** The carrier attaches it as a change of its own, which the author's removal has not seen. It cannot tell a shipmate that is lost (salvor-8) from one that is still at sea.

**Options.**

- Put every shipmate's file in `salvaged-ID`. It is the smallest rule, but a lost shipmate's photo then reaches the report only by hand, and salvor-8's script asks for it there.
- Have the carrier detach its copy when the author's edits come. That needs a stored state, shows the photo until the carrier's next sync, and edits a report that may be signed by then.
- Have the author detach it again. It cannot tell this copy from one that a person chose to keep.

For now the carrier's sync names the shipmate, and says that it may have detached the file. That is no fix.
