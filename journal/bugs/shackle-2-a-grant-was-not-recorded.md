# shackle-2: A grant was not recorded

**Found by** the tester of the fix of [logline-3](logline-3-an-admins-word-was-not-recorded.md), with the cause.

**How it showed.** A mate made Ben a writer, and head office did so too. When the mate's removal arrived from sea, Ben was a reader and his saved report was held.

**Cause.** `Membership.grant` recorded nothing for a role that the device had. And a bundle cites one grant: with both recorded, the report still fell if Ben had got the mate's first. The script's verdict missed that half.

**Fix.** For `space add`, and `org promote` in each space, only the admin's own grant saves another, and only if it follows every grant of another role. Rosters go on as before, or each admin would record every role again.
A bundle cites the newest of its author's grants that are alike, and the others stand in for it (rule 9 of the access rules). Every removal and demotion treats such grants the same, so nothing else had to change. [purser-1](purser-1-another-role-hid-a-stand-in.md) has since widened that rule.

| Not taken | Why |
| --- | --- |
| Cite the grant that rests on the fewest admins | Either admin may be the one who falls. |
| Let any grant stand in | A later one would revive what was written on a thief's word. |
| The same for an admin's own access records | Nodes judge those too. They fall with the grant that they cite, by rule 3. |

**Tests.** `RepeatedGrantTest`, of which 11 cases failed without the fix. `AccessPropertyTest` now repeats grants.

**Cost.** One record for each admin who says the same.
