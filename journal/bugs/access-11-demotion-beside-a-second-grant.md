# A demotion was void beside another admin's grant

Status: fixed.

The tester of access had two administrators add a tablet as a writer while apart. One then demoted it, was told that it was a reader, and synced.
It stayed a writer for good.

**Cause.** A demotion counted as open only if it gave the device's present role, and the concurrent grant gave a higher one.

**Fix.** It is open until a *later* grant raises the role again. Closing it ends every higher grant, so a demotion now wins over a concurrent
grant, as a removal does. Of two concurrent demotions, the lower wins.

**Cost.** A concurrent promotion is lost too. Demotions that were void in this way are closed at their authors' first sync after the upgrade.

**Test.** `RemovalTest.aDemotionWinsOverAConcurrentGrantButNotOverALaterOne`.
