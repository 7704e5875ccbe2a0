# Two admins closed one demotion, and the device was out

Status: fixed.

The tester of access removed a demotion's author, and had two other admins sync at once. The demoted tablet was told that it had been removed.

**Cause.** Closing was an ordinary removal and a new grant, so each closer ended the other's grant.

| Option | Verdict |
| --- | --- |
| Choose one closer | Argued only. It may stay at sea for weeks, and two devices can disagree on who it is. |
| Let any admin grant it again afterwards | Argued only. What the tablet wrote between the two closings would stay held. |
| A removal that ends only higher grants | Built. It needs a new tag, which this release can afford. |

**Cost.** Nodes must be upgraded before a demotion can be closed. A device that is already out needs `space add`: the old records do
not tell a closing from a removal.

**Test.** `RemovalTest.twoAdministratorsWhoCloseOneDemotion…`.
