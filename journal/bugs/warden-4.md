# A former admin who was made an approver signed in vain

**Found** by a tester, with the script `warden-4-a-former-admin-made-approver-signs-in-vain.py`.

**How it showed.** `doc sign` succeeded, the report was `withdrawn` everywhere, and `approver list` went on naming the device.

**Cause.** The appointment is written with the demotion. The next sync closes the demotion with a removal and a second grant. An appointment holds only under grants whose removals it follows. "May it sign?" was asked of the first grant, and the edit cited the second.

**Fix.** `Recorder.grantToCite` is the one function for both, so a sign-off that would not count is refused. The admin who appointed her repeats the appointment after the closing, as it already did after a rename.
Letting the old appointment outlive the closing was the other option. It changes the verdict on stored sign-offs, so 0.6.0 would show another state, and it would have made valid those of approvers whom a roster had unmade.
Those were never withdrawn if they became an admin or a reader first, and could sign until the closing. A roster that makes a device a plain writer now withdraws every appointment that could still come to hold.

**Test.** `DemotedApproverTest`: four of its five cases failed without the fix.

**Cost.** One more note after such a closing. Each space is examined once more after the upgrade, which renews the appointments that 0.6.0 let lapse. Sign-offs that were void stay void. If another admin closes the demotion, she is refused until her appointer syncs, or the roster is applied again.
