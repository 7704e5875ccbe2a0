# An upgraded shipmate's export left out a waiting edit

Status: fixed.

**Found** by a tester, with `gangway-16-an-upgraded-shipmate-exports-without-a-waiting-edit.py`. That script runs 0.5.0 against the present nodes, which now refuse it. A changed copy builds the store under nodes of 0.6.0, and then upgrades them.

**Cause.** A catalog of 0.5.0 has no list of waiting edits. 0.6.0 queued its unsaved items again, but in the same round, in which every document counts as read. It then stored an empty list.

**Fix.** A catalog's row says whether 0.7.0 has read all its documents, and otherwise that is done once. A store that went through 0.6.0 cannot be told from a sound one, and its index may also have the sign-offs of gangway-7.

**Test.** `CatchingUpTest.whatAnEarlierReleaseNotedOfWaitingEditsIsFoundOutAgain`, and the copy of the script.

**Cost.** The first query after the upgrade indexes its space again. Feeds give only what differs.
