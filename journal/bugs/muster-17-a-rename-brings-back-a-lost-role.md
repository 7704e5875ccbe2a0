# muster-17: a rename brought back a lost role

**Found** by the tester of people and sign-off. Ann left a team while another administrator renamed her. Under her new name she was in it again, and read a new space.

**Cause, fix and cost** are those of [muster-8](muster-8-a-renamed-leaver-keeps-a-device.md): a rename no longer states teams and roles afresh. What a rename by 0.4.0 brought back stays until a roster is applied.

**Test.** `AdministratorsApartTest.aRenameBringsBackNoTeamAndFreesTheOldName`.
