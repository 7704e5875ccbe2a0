# An edit on top of more than 1,024 unrelated bundles was acked without its past

Status: fixed.

The project's own record had left it open ([hostile input](../bugs-from-hostile-input.md)), and the tester of known bugs wrote the script. A hostile writer hands a shipmate 1,500 unrelated bundles of one document, and a change whose
header leaves out what it depends on. The shipmate's edit was acked while that bundle had not gone up, and the office was "up to date" without the edit. The script showed it again for me.

An edit names the document's whole frontier of bundles, since a header may lie about what its changes need. Only 1,024 ids fit beside the largest change, and the rest were dropped.

`Committer` now first seals bundles of one empty change, each naming 1,024 of the frontier, until the rest fit. A device's bundle needs its previous one, so the edit's ack covers all. The cost is one more change in the history for each
thousand unrelated bundles.

Test: `HostileMemberTest.anEditNeedsEveryBundleOfItsPastHoweverManyAreUnrelated`. Its first draft passed without the fix: it never checked that the honest device took the bundles.
