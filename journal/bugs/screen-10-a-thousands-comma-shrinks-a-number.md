# screen-10: A thousands comma makes a number 1,000 times smaller

**Found by** an outside tester of the app.

**How it showed.** A typed 12,500 was stored, signed and issued as 12.500.

**Cause.** `numberOf` in fields.js took any comma for a decimal mark.

**Fix.** One to three digits, a mark and three digits are a number only if the mark is the decimal mark of the browser's language.
Otherwise the text is stored as typed, so the form's check marks it and a sign-off is refused.

**Test.** `OwnFormsTest.aNumberThatMayHaveAThousandsSeparatorIsKeptAsTypedAndMarked`.

**Cost.** Such a figure with three decimals must be typed with the browser's own decimal mark.
