# An internal photo reached the customer

**Found** by a tester, with the script `clerk-2-an-internal-photo-reaches-the-customer.py`.

**How it showed.** In three ways, each with a file that verified: by `--whole` after its row was removed, after a move to a version of the form with no internal photos, and when a public and an internal field named one file.

**Cause.** A file went out unless the present value and form spoke against it. `--whole` was a second path, which asked only whether an internal field was filled in.

**Fix.** With internal fields, a file goes only if a public field names it and no other place does, and the rest are named at signing and issuing. `--whole` is refused for such a form. `Issuer` also refuses what was internal under an earlier form of the report. The same clash between two findings showed one of them the other's photo, so signing is refused while the renamed file is in no field. See [the decision](../copy-from-public-fields.md).

**Test.** In `NothingInternalTest`, `noLayoutIssuesTheWholeOfAFormWithInternalFields`, `aFileThatAnInternalFieldNamesTooIsLeftOutAndNamed` `twoFindingsThatNameOnePhotoOfTwoAreNotSigned` and `whatWasInternalUnderTheReportsEarlierFormIsNotSigned` failed without the fix.

**Cost.** On a form with internal fields, a photo that is in no field is no longer issued. Signing reads the report's history, as issuing did. After "keep all" in a clash of names, the finding's own photo is left out and named, and must be added to its field again.
