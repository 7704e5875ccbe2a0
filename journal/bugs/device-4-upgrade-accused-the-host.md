# device-4: after an upgrade, a courier's receipts accused the host

Status: partly fixed. The accusation is gone. The rest has no safe fix.

Found by the tester of device fixes. Work that only a courier had saved under 0.2.0 shows as `on_device` after the upgrade, and reading receipts said that the host "has lost, or may have lost" it.

**Cause.** 0.2.0 wrote the same row for an ack and for "a quorum has just left this out", with the old receipts kept in both cases ([record-5](record-5-one-copy-called-saved.md)).

**Fixed.** The message names a loss only where a quorum has shown one. Otherwise it says that only a sync can confirm the work.

**Why the rest stays.** The tester proposed to read such a row as acked if it has receipts. A tablet that met a restored cluster under 0.2.0, and lost the link before it uploaded again, has the very same
bytes, and would then say "saved" of work that no server has. Receipts carry no time, so new ones cannot be told from the old. One direct sync settles it.

Test: `SavedStoriesTest.whatAQuorumNoLongerListsIsNotSaved…` checks the message, and I saw that fail without the fix.
