# gangway-1, 2, 5, 6 and 7: shipmates who had heard different things

**Found** by the outside tester of shipmates and sync files, who also gave the causes. Each time, one side's idea of who belongs kept it from passing on, or taking, what would have corrected the other's.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| gangway-2 | A removed tablet's file had no removals, so another leaver read new work. | Files and meetings covered only the spaces that the device still syncs. | They cover every space that it was ever granted. One that it has left counts as partial. |
| gangway-5 | It handed over none of a shipmate's work. | The same | The same. Its own late work is held, as ever. |
| gangway-1 | A member who was added again got nothing in the first meeting. | The space was offered once, as evidence of the removal. | It is offered again once the other proves to be a member. |
| gangway-6 | A tablet that was let back in exchanged nothing with a shipmate. | Nothing was taken from a suspended device, not even the new grant. | Its access records are taken, as servers take them, and then the suspension is judged again. |
| gangway-7 | A reinstated tablet was turned away. | No entry of the list was taken from a device that is shut out. | Reinstatements are, since only the recovery key signs them. A device puts its own in its greeting. |

`ShipmateStoriesTest` tries these with either side dialling, and by file. Each failed before.

**Cost.** A removed tablet's files keep the space's removals. Whoever dials a reinstated tablet sees its reinstatement. The side that decides needs 0.5.0.
