# A sound report could never be signed

**Found** by a tester, with the script `clerk-11-a-sound-report-can-never-be-signed.py`.

**How it showed.** A rule that forbade a blank section gave "is not part of the form". A section with the key `properties` had its blank conditional parts required.

**Cause.** Any rule from outside was taken as asking for the part, also a ban. And patterns over a rule's path could not tell a keyword from a field of that name.

**Fix.** A blank part satisfies its ban, and the path is read step by step. The first try dropped such errors afterwards. The tester's comparison with another validator, on 20,000 random reports, then went from 79 false problems to 4, and kept 4 missed ones, where the ban stood in an `if`. So the ban itself is now a keyword that passes a blank, and 60,000 reports gave no disagreement.

**Test.** `SurveyFormsTest.aBlankPartSatisfiesItsBan` and `aSectionMayBeCalledAsAKeywordIs` failed without the fix.

**Cost.** None.
