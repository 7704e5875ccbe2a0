# A finding under a Yes was issued as an open one

**Found** by a tester, who used the app in a browser.

**How it showed.** An answer of the example survey was changed from No to Yes. Its finding stayed, and the signer got no warning.

**Cause.** The form said when a finding is needed, and not when one may stay open. Only a form can know that, since some firms record findings under any answer.

**Fix.** The example has a `dependentSchemas` rule: under a Yes, a finding must be put right or cleared. That is a problem like any other, so it stops the sign-off.

**Test.** `SurveyFormsTest.theExampleSurveyHasNoOpenFindingUnderAYes` failed without the fix.

**Cost.** A firm that has published the earlier example, or a form like it, must add the rule itself. A check of the whole survey takes about 28 ms, against 23 ms, on a busy machine.
