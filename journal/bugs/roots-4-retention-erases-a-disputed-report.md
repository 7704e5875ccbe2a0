# roots-4: retention erased a report whose year was disputed

**Found** by the tester of common causes. Two devices gave reports the years 2016 and 2026 while apart. Those in which 2016 showed were destroyed.

**Cause and fix** are those of [purge-3](purge-3-retention-erases-a-corrected-report.md): a listed document with an open conflict is refused.

**Test.** `ErasureApiTest.aPlanRefusesWhatHasChangedOrIsDisputed`.
