# A salvage stranded a whole, unsent photo

Status: fixed.

Found by an outside tester of attachments. One bit flipped in a photo's header. The salvage gave the header up as if it were a bundle, no sync sent the photo, and freeing deleted it.

The salvage now finds the file through the header's row in the index, and signs a new header. If the device may not write, it names the attachment instead.

That first fix missed a file that its document no longer shows, a header whose row is damaged too, and what a salvage by 0.4.0 has stranded. `StrandedFiles` finds those from the device's own changes. A salvage signs their headers again, and until then the space is neither freed nor erased. A shipmate's file in that state is not found; its author has it.

Cost: salvaging, freeing and erasing decrypt the device's own changes in the space.

Test: `SalvageTest.aWholePhotoWhoseHeaderIsRottenGetsANewOne` and `aPhotoThatIsLeftWithoutItsHeaderIsNotFreedAndASalvageSendsIt`.
