# gimbal-6: `status` said "Everything on it is saved" of a device that had lost a photo

**Found** as a lead by the tester of the latest fixes. The report was `text_saved`.

**Cause.** `status` counted what a sync can send. A file that was given up is in no queue.

**Fix.** A salvage notes each file that it names, in a row `LOST_FILE`. A sync already noted those that the host lost. While such a file is listed, not saved and not here, a notice names it, `DeviceStatus.hasLostAttachments` is true, and the command says "Text saved, but an attachment is lost".

**Not chosen.** Searching all headers without parts: a device with files on demand has very many, and the app asks for the status often.

**Cost.** Two scans of keys for each status, which are nearly always empty. For each lost file its document is merged, up to ten that are listed in a space.

**Limits.** There is no such row for a file that an earlier release gave up, unless a later salvage names it, or for one attached before 0.4.0 that no salvage gave a header. A file that only a signed version has is not named. The document's own status does not depend on these rows.

**Tests.** `KeptFilesTest` and `RandomSalvageTest` failed without the rows. `StorageControlTest` checks the host's loss.
