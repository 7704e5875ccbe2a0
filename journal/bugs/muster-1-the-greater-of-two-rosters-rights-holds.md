# muster-1: the greater of two rosters' rights held

**Found** by the tester of people and sign-off. Two administrators made one team admin and reader at once. The roster said reader, the tablet was an admin, and nobody was told.

**Cause, fix and cost** are those of [muster-2](muster-2-a-leaver-is-put-in-a-new-space.md). Online, the second roster now sees the first. Apart, both administrators are told until one applies a roster.

**Test.** `AdministratorsApartTest.bothAreToldOfTheGreaterOfTwoRightsAndOfAMemberThatIsLacking`.
