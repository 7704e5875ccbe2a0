# A dropped form, or a no-break space, got past the sign-off

**Found** by a tester, with the script `davit-10-a-blank-or-a-dropped-form-gets-past-the-sign-off.py`.

**How it showed.** A sole author saved a report without its `$form`, and signed it although that form asked for a second person. A no-break space filled a required field.

**Cause.** Only the signed version's form was asked, and any writer can change that. Blanks were judged by `trim()`.

**Fix.** A report that has had a form is not signed without one, and needs a second person if any of its forms asked for one. Checking takes every kind of space, and invisible formatting, as left out. `FormCheck.isBlank` stays as it was, since sealed copies depend on it.

**Test.** `MovedReportTest.droppingTheFormDropsNoneOfItsRules`, `aMoveDoesNotSpareTheSecondPerson` and `noKindOfSpaceFillsARequiredField` failed without the fix.

**Cost.** A move to a version that no longer asks for a second person does not lift that rule for this report.
