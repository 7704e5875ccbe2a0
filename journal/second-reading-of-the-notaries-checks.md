# A second reading of the changed checks

A check that is replaced must be as strict as before. This is a reading of the changes to existing tests, stories and scripts from f5f191cf2 to 97133ea1, by someone who wrote none of them. Nothing was run, and the planted bugs were not tried again.

| Check | Verdict | Why |
| --- | --- | --- |
| The simulation's `Reader` | **Looser** | It excuses a held edit if any unacked bundle with that edit is not on the device. It has since been narrowed to bundles that a removal of the edit's author keeps. |
| `CrewStoriesTest.aShipmateWhoIsOnlySlow...` | **Looser** | The first sync may end "current as of", and be repeated. The bound on bytes covers both. |
| `CrewStoriesTest.andIfOneDies...` | **Mixed** | It gains a bound, but the old one no longer runs with the scrub on. |
| `CarrierStoriesTest` | **Mixed** | Most bounds lose one round trip or more. A stall in mid-sync is bounded only in the mean of eight runs, so one run has no bound of its own. |
| `OutagesTest` | **Mixed** | It checks more, but on five nodes, where a lack of notaries can give the 503. A lone node without notaries is no longer tried. |
| `Core.makeNoStatusKey` | **Narrower** | Old stories and seeds run without statuses, unlike the product. Eight fail with them, and `eachByteCrossesTheShipsLinkOnce[3]` was not examined. |
| `DiskAgeTest`, one of `FsyncNoteTest`, the day off in `RestoredClusterTest`, ledger-9's script | **Gone with their rule** | A day off no longer stops nodes, so K4 now passes at any age. An older store still takes no vouch. The new test sets an old `last-run`, and no wrong clock. |
| garboard-4's script | **Gone too soon** | An undo or a choice without `seen` is still made twice, and no script shows it. |
| ledger-25's script | As strict | It moved to the case that still fails. |
| Three `FenceStoriesTest` stories | As strict | Their faults are harder, to get past the notaries. `NotaryStoriesTest` has the exact twin and the phase `UNVOUCHED`. |
| The simulation's `Server` | As strict | It ignores a vouch for a refuted disk, as a real node does. |
| `LateWorkStoriesTest`, `ResentEditStoriesTest`, `StoppedPartitionStoriesTest`, `ReactorTest`, `VoyageTest`, `LyingCarrier`, `Moves` | As strict | Only the set-up changed. |
| `Chaos.search` | As strict | It passes only after a clean search. |
| `SavedPropertyTest` | As strict | It runs the old seeds, and more until every case is met. |
| Salvage in the crews' seeds | New | It excuses the edits that the salvage itself names, so it cannot catch one that is named needlessly. |
| `SyncCostTest`, `ErasureApiTest`, `AccessCommandsTest`, `release/mixed-fleet` | As strict | They follow new behaviour. The 2,000 bytes stand, and `LevelCommandTest` keeps the dropped phrase. |
| Planted patches | The same bugs | They follow moved code. |
| `Witness`, `JoinClaims`, `JoinPropertyTest`, `LastCopyPropertyTest`, `SimulationTest`, `RunCheck`, `StoreTrustTest`, `HeldCopiesTest`, `StoppedPartitionTest` | Stricter | They add checks and keep the old ones. |

## `SetAside.learn`

A sync set nothing aside when all its spaces were in trouble, since the fault was then likelier on its own link. Now a space from which a quorum has turned it away counts as proof that the link works.

That is sound. It decides only whether to set spaces aside or try another gateway, and no sync is up to date while any is set aside. `closedSpaces` is renewed only when a round comes to a decision, so it can be stale, which costs time and no answer. The change came with no story of its own: only seed 900000013 showed it, and a shift of the dice would hide it.
