# A started report lacked its form's defaults

**Found** by a tester, with the script `clerk-13-a-started-report-lacks-its-forms-defaults.py`.

**How it showed.** After `doc start` a read-only disclaimer was missing, and the app could not fill it in.

**Cause.** Only the page and the import of sheets applied defaults.

**Fix.** `StartingValue` does, and the import shares it. A carried row gets none, since a default severity on last year's finding would be nobody's word.

**Test.** `CarryOverTest.defaultsLieUnderWhatIsCarriedAndWhatIsGivenOnTop` failed without the fix.

**Cost.** None.
