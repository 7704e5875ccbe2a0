# A roster's invites overwrote requests and the recovery key

Status: fixed.

The tester of office work ran `roster crew.csv --invites .` in the folder that held the requests. It exited
with 0, and `tablet-1.json` was now an invite. A device called `office-recovery-key` did the same to the only
copy of the recovery key.

**Cause.** `RosterCommand` wrote `NAME.json` without looking.

**Fix.** `InviteFolder` checks every target before anything is enrolled. It must be absent, empty or an
invite. Refusing every file that exists would have been simpler, but a roster may be run again, and a
replacement's invite takes the place of the lost tablet's. Names that differ only in case are refused
too, since on a memory stick one invite would overwrite the other; that case was reasoned, not run.

**Cost.** One read for each invite that is already there.

**Test.** `EnrolmentCommandsTest.aRosterOverwritesNothingButInvites`.
