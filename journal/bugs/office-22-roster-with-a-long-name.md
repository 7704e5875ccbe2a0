# A roster stopped half way on a long Cyrillic name

Status: fixed.

The tester of office work had a device's name of 97 bytes in a roster. Every device was enrolled, and then came "File name too long", with no invites and no roles.

**Cause.** The name was percent-encoded for its file, which tripled it.

**Fix.** Only ASCII is encoded, so the file is `NAME.json`, as the manual says. A name that is still too long is refused before anything changes.

**Cost.** Invites for names that are not ASCII have other file names than before.

**Test.** `EnrolmentCommandsTest.aRosterIsAppliedWholeOrNotAtAll`.
