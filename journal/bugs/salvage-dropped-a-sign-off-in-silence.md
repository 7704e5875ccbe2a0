# A salvage dropped a sign-off or a form without mention

**Found** by reading. Behind a lost edit, a sign-off or a published form was gone after a salvage, whose report did not say so or called it made again.

**Cause.** Both are marks. A change that is made again loses its marks, and one with only marks counted as empty.

**Fix.** Neither is ever made again, and both are spelled out, a form with its schema.

**Test.** `SalvageTest.aSignOffAndAFormBehindALostEditAreSpelledOut`.
