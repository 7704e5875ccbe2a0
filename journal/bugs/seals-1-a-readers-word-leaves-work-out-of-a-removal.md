# seals-1: a reader's word made a removal leave out saved work that its author had seen

Status: fixed. It came with the fix of [checks-2](checks-2-members-differ-during-a-demotion.md).

A tester of the dates that travel found it, and proposed the fix. An administrator had a saved report only by file, and revoked its author at sea. A reader recorded that it could vouch for nothing, which hid the report until port.
The administrator then removed the author, and the report stayed held for good.

**Cause.** A removal left out all that was held, also on other members' word. That word is a precaution which the replicas override, but a removal lasts.

**Fix.** A removal goes by its author's own knowledge and by the replicas' dates only.

**Cost.** It keeps a late edit that its author had before she heard of the revocation, as it did before members' words were recorded. The report is still hidden between the reader's word and the removal, or port.

**Test.** `LateWorkStoriesTest.anotherMembersWordTakesNothingOutOfARemoval`. I saw it fail without the fix.
