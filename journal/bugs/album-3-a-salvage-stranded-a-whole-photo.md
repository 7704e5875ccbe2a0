# A salvage stranded a whole, unsent photo

Status: fixed.

Found by an outside tester of attachments. One bit flipped in a photo's header. The salvage gave the header up as if it were a bundle, no sync sent the photo, and freeing deleted it.

The salvage now finds the file through the header's row in the index, and signs a new header. If the device may not write, it names the attachment instead.

Not covered: a file that its document no longer shows, a header whose row is damaged too, and files that an earlier release's salvage has stranded.

Cost: none outside a salvage.

Test: `SalvageTest.aWholePhotoWhoseHeaderIsRottenGetsANewOne`.
