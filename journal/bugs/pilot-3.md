# pilot-3: the hand-over made a revoked tablet's saved report late

- **Found by** a tester, with `pilot-3-a-move-holds-a-revoked-tablets-saved-report.py`.
- **How it showed.** After the founding, a tablet saved a report at the former host, and was revoked there by an administrator outside its space. After the move the report was held, as a thief's edit would be.
- **Cause.** The new cluster dated each handed-over item as it arrived, which was after the revocation.
- **Fix.** A replica that has taken a space asks the mirror about the items that are late there, as it would ask a peer (`HandedDates`). The mirror offers a space again when a date for it comes later.
  Two limits keep a thief's edits late:
  - The mirror answers only for a revocation that it first got from a cluster that has since been left. A host that missed one calls everything early ([ledger7-4](ledger7-4.md)). So the mirror stores where each entry came from.
  - The replica asks only about a revocation that was signed before the notice, and that no removal has settled.
- **Not chosen.** Handing over the items before the list does nothing, since the administrator's own sync brings the list first. And it would make a thief's edits early.
- **Tests.** `MoveTailTest.theFormerHostsDatesOfARevokedTabletsWorkAreHandedOver`. `butNotThoseOfAFormerHostThatMissedTheRevocation` guards the first limit, and passed before too.
- **A wrong guess.** The first test passed without the fix. Every administrator joins a new space, so the revoker had the work itself.
- **Cost.** Within those limits the new cluster believes the mirror, as one that is founded from it does. The mirror keeps one row for each entry of the list.
- **Left,** by reading. The work is held, and can be admitted, if a member dates or settles the revocation at the new cluster before the hand-over. So it is if the mirror had the revocation from the new cluster first, or before its upgrade or a salvage.
