# Last year's internal remark was carried to the customer

**Found** by a tester, with the script `clerk-8-last-years-internal-remark-is-carried-to-the-customer.py`.

**How it showed.** A new version of the form dropped a column's `x-internal`. `doc start` carried the remark and its photo into it, unsaid.

**Cause.** Carrying over read only the new form.

**Fix.** It walks both, and leaves out and names a value whose secrecy differs. An edit of `$form` did the same, also beside an offline note, so `Issuer` refuses to sign or issue such a value. See [the decision](../carrying-by-meaning.md).

**Test.** `CarryOverTest.aValueIsCarriedExactlyIfItKeepsItsMeaningAndSecrecyAndIsNamedIfNot`, with 120 random pairs of fields, failed at its first seed without the fix. So did `NothingInternalTest.whatWasInternalUnderTheReportsEarlierFormIsNotSigned`.

**Cost.** A firm that opens a field on purpose must write its value anew.
