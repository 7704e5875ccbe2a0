# hawser-4: a salvage dropped a photo that still showed

**Found** by the tester of the latest fixes. A tablet replaced a photo, and a screen that still showed the old one detached that. The salvage dropped the new one with its only key.

**Cause.** `StandingFiles` went by order and name.

**Fix.** It follows the changes' dependencies, and a file is dropped only if they prove that its removal had seen it.

**Cost.** If a second lost page lies between attaching and detaching, nothing proves that. The file is attached again, and its removal is spelled out.

**Test.** `SalvageTest.aFileOutlivesARemovalThatHadNotSeenIt`.
