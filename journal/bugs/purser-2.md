# purser-2: A sign-off falls with the admin who promoted its approver

Status: fixed, from the next whole sync of an admin on.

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
| A header that names a second grant to fall back on | It changes the bundle's format, which nodes check too, and does nothing for stored sign-offs. |

**Fix.** An admin can read the bundle, which the rules of holding cannot. At the end of a whole sync it admits one that does nothing but sign off, if its signer was appointed before the fallen grant and may still sign by that appointment.
Such a signer could sign the same again at once. An admission is an old kind of record, so 0.5.0 shows the same. Nothing is admitted while the space has a revoked member, a missing key or any case against the signer.

`PromotedApproverTest` tries all 64 crossings of no appointment, a later one, a withdrawal, a removal, a revocation and a form in the same bundle.

**Cost.** Until that sync the sign-off is held. Once admitted, it outlasts a removal or withdrawal that another admin made at sea without seeing it.
