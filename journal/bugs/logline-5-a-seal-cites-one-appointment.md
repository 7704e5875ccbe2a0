# logline-5: A seal fell with one of two appointments

**Found by** the tester of the core's record, with the cause.

**How it showed.** A mate and head office each appointed an approver. When the mate's removal arrived from sea, her saved sign-off showed as withdrawn, though she was still an approver.

**Cause.** A seal cites one appointment.

**Fix.** The change that carries the seal lists the signer's other appointments, up to 16, and the sign-off stands as the best of them does. The seal and the issued file are unchanged:
the file proves the cited appointment, and `org.json` already upholds a seal that counts though its grants have fallen.

**Wrong guess.** Citing the one that rests on the fewest admins only moved the fault.

**Not taken.** Counting a seal under any appointment of its signer would let a later one revive what was signed on a thief's word.

**Test.** `SignOffTest.aSignOffCountsWhileAnyAppointmentThatItsSignerHadStands` failed without the fix.

**Cost.** 65 bytes in a sign-off for each further appointment.
