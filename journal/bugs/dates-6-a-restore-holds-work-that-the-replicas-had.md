# dates-6: a restore held work that the replicas had called in time

Status: fixed. It was a gap in the fix of [thieves-4](thieves-4-restore-holds-a-revoked-tablets-work.md), and the usual order for a writer who is not always online. 0.2.0 has it too.

A tester of the dates that travel found it. One sync brought a writer both a report and its author's revocation, and the replicas said that the report came in time. After a restore it was held.

**Cause.** What a device speaks for is fixed when it hears of the decision. The replicas' later answer added nothing to it, and left no record, since nothing was late.

| Option | Verdict |
| --- | --- |
| Add what the replicas call early, as the tester proposed | Argued only. They list what is late, and nothing that they lack. If a restore came between the download of a thief's edit and the question, a writer would speak for that edit. |
| Record their signed word | Built |

**Fix.** A member that has work of the device which it did not know to be saved before the decision records a Dating, unless there is one. That outlasts a restore, on any member, and takes nobody's trust.

**Cost.** More Datings, for each of which a replica reads the space's log. Usually it is one for each space and decision that an admin does not settle in the same sync; members who sync at the same moment may each make one. Not timed.

**Tests.** `WordForLostWorkStoriesTest.workThatCameWithTheDecisionStays`. I saw three of its five cases fail without the fix.
