# chisel-7: respelled dates double rows and overwrite values

**Found** by the tester of imports and the app, with the cause. The key `2027-01-05` came back as `1/5/2027` and made a second row, and `4-Mar` replaced `3-4`.

**Cause.** The fixes of files-5 and files-6 knew only dates of three numbers, and none as a key.

**Fix.** `DateSpellings` has one rule for keys and values: the same parts and time in another shape are a respelling, and the row is refused. The same shape, or the year first, is someone's correction. [pennant-3](pennant-3-more-respelled-dates.md) widened it.

**Test.** `MisreadSheetsTest.aRespelledDateIsRefusedAndACorrectedOneIsNot`.

**Left.** A sheet keyed by `07` that is imported with `--form`, and again without it, makes a second document: with no form, `07` is text.
