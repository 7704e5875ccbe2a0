# A second reading of the checks that the mirror, moving and crowds changed

A check that is replaced must be as strict as before. This is a reading of the changes to existing tests and checks from 569d5f59 to 8350bb21, by someone who wrote none of them. Only the first three rows were run, and the planted bugs were not tried again.

| Check | Verdict | Why |
| --- | --- | --- |
| `SurveyFormsTest` | **Had lost a case** | It moved to the customer's copy, version 5, and no test then named version 4. It now draws and verifies both. |
| "Loss unnoticed" in a fork | **Was needlessly loose** | It spared every tablet while the copy ran. It now spares only those that are shown the copy. 40 seeds pass, and 24 with crews. |
| `StoppedPartitionStoriesTest` | **Looser**, with reason | It allows 30 refused uploads, for 24, and the story makes 26. The back-off's shortest waits give five tries in 100 s, and tries now have a bound too. |
| The fleet's `ReadCheck` | **Looser in name** | Unlike final reads and unsent photos still fail a run, as `incomplete_run`. One failed sync, at any time, with late work renames all of them in that space, related or not. So a run with that count does not show that its last reads were right. Equal changes that read differently are still `wrong_read`. |
| "Loss unnoticed" at a former host | Not applicable | It looks at the new servers, which such a tablet does not use. It applies once the tablet has heard, and all have by the end. |
| `FenceChecks` | As strict | It skips only the mirror's links. A mirror has no vote, and the earlier seeds have no mirror. |
| `ProofClaims`, `JoinClaims` | As strict | They count former clusters and maps, and follow the one count of unsaved work. |
| `IssuedReportTest`, `PrintTest` | As strict | The refusal of other keys is still tried, for the whole version and at level 0.5. The copy must leave them out. |
| `AdmissionTest` | As strict | Its old cases' waiters end at once, so they still test places alone. New cases test the bound on syncs under way. |
| `LooseFilesTest`, `InvitationTest`, `FindingYourWayTest`, `EarlierRoster`, `Office`, `LanesTest` | As strict | Only the set-up changed. |
| `SavedClaims`, `Calm`, `Erasures`, `TrustPropertyTest`, `JoinPropertyTest`, `InvitationPropertyTest`, `JoinDeskStoriesTest` | Stricter | They add checks and keep the old ones. `SavedClaims` spares a header without its parts only after a move, in seeds of a kind that it used to skip. |
| `known-bugs/` | Unchanged | No script left it. |

## The recorded load's allowances

The last check of the promises under load used a checker from outside this repository. It gained four allowances, three of them after they fired. They were read against the manual, and not changed.

| It allows | Verdict | Why |
| --- | --- | --- |
| A space that is being joined to lack acked work, and items' needs | **Wider than the manual** | P4 leaves such a space out, but P2 has no such exception, and no needs are checked there meanwhile. Nor are the space's access records demanded, as `Witness` does. So for joiners those rest on the simulation. |
| A read to say that it needs the history | Sound | Only in a space that is joining, freed or unfollowed, as the guide to device storage says. |
| A mark on heads in a space that the device erased | Sound | `FolderCopy.ifBehindIn` does that on purpose. There must still be one mark for each erasure. |
| `MISSING_KEY` on a late joiner during the load | Sound, but broad | P3 allows it, and it must be gone at the end. The cause is not checked, and any other error in the same message passes with it. |
