# muster-5: an issued report dropped the findings' numbers

**Found** by the tester of people and sign-off. Findings with an `id` such as NC-2027-015 were issued without it.

**Cause.** The page hid the column `id` of every list that a form knows, taking it for the app's.

**Fix.** It hides only ids of the shapes that the app and the CSV import make. The drawing is part of the format, so such a file is version 2. Any other is still version 1, byte for byte, because an equal file is how a firm confirms a report.

**Test.** `IssuedReportTest.itShowsARowsIdUnlessAProgramMadeIt` failed before.

**Cost.** 0.4.0 cannot verify version 2. What 0.4.0 issued without such ids still verifies, and differs from the same report issued now.
