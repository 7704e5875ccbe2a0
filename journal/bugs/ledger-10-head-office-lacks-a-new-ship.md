# ledger-10: head office lacked a new ship

**Found** by the tester of the known issues. One administrator gave head office a role in `*` while another founded a space. Its queries lacked that space, and nobody was told.

**Cause, fix and cost** are those of [muster-2](muster-2-a-leaver-is-put-in-a-new-space.md): every administrator is told until a roster is applied.

**Test.** `AdministratorsApartTest.bothAreToldOfTheGreaterOfTwoRightsAndOfAMemberThatIsLacking`.
