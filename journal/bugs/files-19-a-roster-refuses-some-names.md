# files-19: a roster refuses Japanese and Persian names

**Found** by the tester of users' files, with the cause: people's names were held to the rule for chosen names, which refuses invisible characters.

**Fix.** `Names.ofPerson` takes each kind of space, and a half space between Arabic letters, as a plain space: in rosters, renaming and revoking. Keeping the half space, as the tester suggested, would allow two people whose names look alike, of whom `people revoke` would reach one. Other joiners are still refused, by name.

**Test.** `RosterTest.anySpaceInAPersonsNameIsAPlainOne`.
