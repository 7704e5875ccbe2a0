# lanyard-2: the audit passed over what the mirror lacked

Status: fixed.

All three nodes lost a chunk before the mirror had copied it. The audit said that nothing was lost, with 100% certainty.

**Cause.** It dropped each sample of which the mirror had never had a sound copy, lest it accuse a node of something that nobody owed. Those are just the ones that the host is likeliest to have lost.

**Fix.** The mirror's lack excuses no node.

- A chunk that a signed header names is asked for, unless its bundle was acked without it.
- If a lacking header or index keeps the chunk from being named, that is asked for instead. Failing it is one loss; supplying it leaves the sample unanswered.
- An item that a node lists and never supplied has no sample. Its space counts as unanswered, and not as lost, since only the node says that the item exists.

**Tests.** `AuditStoriesTest.itFindsAPartThatAllNodesLostBeforeTheMirrorHadIt` and `itClearsNoNodeThatListsAnItemWhichTheMirrorCannotGet`.
