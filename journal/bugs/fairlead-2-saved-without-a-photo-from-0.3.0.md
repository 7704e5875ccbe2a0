# fairlead-2: a report was `saved`, with no warning, though a salvage gave up its photo from 0.3.0

**Found** by the tester of the latest fixes. It needs two rotten rows: a chunk of the photo, and an earlier bundle. Partly a regression of 078236ee.

**Cause.** `BacklogSalvage.keep` left a lost file out of its change's parts. A file from before 0.4.0 has no header, so only those parts show that it is missing.

**Open.**
