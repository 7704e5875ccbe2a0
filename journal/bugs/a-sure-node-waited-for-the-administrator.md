# A sure node waited for the administrator

Status: fixed.

A node stores another replica's items only while it could tell a late one, or when it awaits the administrator after a restore. A node that was sure of its list, beside two that had lost theirs, was neither: one sure list is no quorum, and it had nothing to await. So it did not vote until the administrator had synced. One seed of the simulation met it.

It may now copy once it has the lists of all of a partition's replicas, and one of them is restored. That is all that the other two know. `DoubleLossStoriesTest.aThirdThatIsSureOfItsListVotesBeforeTheAdministratorHasSynced` covers it.
