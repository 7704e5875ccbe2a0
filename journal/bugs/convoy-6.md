# convoy-6: shipmates' photos filled the disk, and stopped all editing

**Found** by the tester of crews, with `convoy-6-shipmates-photos-fill-the-disk-and-stop-all-editing.py`. At sea, a tablet with 100 MB free took a shipmate's photos until its own edits were refused. It could not drop them, since they were unsaved.

**Cause.** The budget knew the disk's size, and not what is free. Downloads and edits stopped at the same mark.

**Fix.** `AttachmentCache` goes by the budget as far as the disk can spare it: what is free, less 1 GiB, or an eighth of a small disk. That one figure decides what is taken from the cluster or a shipmate, and what a complete sync evicts.

**Test.** `PhotoStoriesTest.aShipmatesPhotosTakeOnlyWhatTheDiskCanSpare`.

**Cost.** A nearly full tablet no longer carries its shipmates' photos, and gives up saved ones.

**Left.** What the user asks for by name still goes down to the old mark: pinned spaces, and the photos in a sync file.
