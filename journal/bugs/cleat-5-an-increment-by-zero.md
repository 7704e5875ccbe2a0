# cleat-5: An increment by 0 respelled a number

**Found by** the tester of the fixes on devices. A signed 12.50 became 12.5, which amended the report, and the undo was refused because nothing had changed.

**Cause.** A number with any increment reads as a sum, which has one spelling. `IncrementInverse` compared the figures and not their spellings.

**Fix.** An increment by 0 that would respell the number writes only a mark. With no operation at all, as first tried, an undo passed over it and took back the creation of the report. Increments that cancel within one edit still respell the number, and can now be undone.
Reading such a sum as it was written would have changed versions that 0.4.0 signed.

**Test.** `TwinsTest.incrementsThatComeToNothingKeepTheSpellingOrCanBeUndone` failed before.

**Cost.** If 0.4.0 made an edit with an id and such an increment, sending it again is refused as another edit.
