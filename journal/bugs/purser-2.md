# purser-2: A sign-off falls with the admin who promoted its approver

Status: open. `known-bugs/run purser-2` shows it.

**Found** by the tester of the fixes of rights. Head office appoints Rita, a mate makes her an admin, and she signs. When the mate's removal arrives, her sign-off is held. `space admit` restores it.

**Cause.** An admin's seal is in a bundle that cites the admin's grant, and no grant of a lower role stands in for that.

**An attempt.** A writer's grant stood in for the admin's, the seal listed her appointments, and its right as an admin counted only while that grant stood. Rita's sign-off then lasted, but two other tests failed that had passed:

- A form that a promoted writer published stayed in effect after the promotion fell. A thief could use that.
- The sign-off of a promoted writer with no appointment was void and no longer held, so no admission could restore it.

Bundles are held whole, and by their headers, which do not say whether they hold an admin's work. The attempt was thrown away.

| Not built | Why |
| --- | --- |
| Sign by the appointment if there is one | It moves the fault: an admin's sign-off would fall with an old appointment, or with its withdrawal. |
| Sign twice, once by each right | Every such report would show two sign-offs, and warn when it is issued. |

**An attempt, taken out.** At the end of a whole sync, an admin's device admitted a bundle that did nothing but sign off, if its signer had been an approver throughout. It passed 64 crossings.
A tester then withdrew that approver at sea, before she signed. If the withdrawal arrived after the admission, the report was signed, issued and verified; in the other order it was not (rudder-1).
An admission cannot be taken back, so the fix had traded a wait for a wrong "signed". The code is in eef4e254.

**Left to try.** A header that names a second grant to fall back on. That changes the bundle's format, which nodes check too.
