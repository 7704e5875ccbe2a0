# ledger-13: `n/a` among numbers became text in silence

**Found** in the project's own record of limits.

**Cause.** Without a form, a column has no type.

**Change.** The result and the preview name each column that has both numbers and other values. The cell is still stored as it was written. Refusing it would leave no way to import frames such as 12, 12a and 13. With a form it is refused.

**Test.** `MisreadSheetsTest.aColumnOfMixedTypesIsNamed`.

It is closed, since such a cell is stored exactly and named: nothing is misread. The dates that were misread are [pennant-3](pennant-3-more-respelled-dates.md).
