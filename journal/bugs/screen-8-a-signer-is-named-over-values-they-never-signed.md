# screen-8: A signer is named over values that they never signed

**Found by** the tester of the app.

**How it showed.** Two approvers signed a tonnage of 100 and of 999 while apart. The page and its printout had both names under
"Signed off", above 999.

**Cause.** The page judged each sign-off by the state of the report, which is `signed` if any one matches.

**Fix.** `SignOffs.ofPresentVersion`, and `signed_as_shown` in the local API, say which match. The page warns, marks the others,
shows what they signed, names each issued file by its signer, and offers *Sign off*.

**Test.** `OwnFormsTest.aSignerIsNotNamedOverAVersionThatAnotherSignedApart`.

**Cost.** Reading a signed report through the local API hashes it once more.
