# logline-5: A seal falls with one of two appointments

**Found by** the tester of the core's record, with the cause. It is partly fixed.

**How it showed.** A mate and head office each appointed an approver. When the mate's removal arrived from sea, her saved sign-off showed as withdrawn, though she was still an approver.

**Cause.** A seal cites one appointment.

**Change.** It cites the one that rests on the fewest admins, which ends the tester's case. The script in `known-bugs/` has the other appointment rest on more. She can sign again.

**Not taken.** Counting a seal under any appointment of its signer would let a later one revive what was signed on a thief's word. An issued file also proves the cited one alone. A cure is a seal that lists them all.
