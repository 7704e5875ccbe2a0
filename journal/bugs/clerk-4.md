# 21 ft was carried as 21 m

**Found** by a tester, with the script `clerk-4-a-carried-figure-changes-its-unit-unsaid.py`.

**How it showed.** A new version changed a unit, and the labels of a choice. The new report's copy said 21 m and Good, for 21 ft and Poor.

**Cause.** Carrying over matched by key alone.

**Fix.** A value is carried only between fields of one type, unit and label, and is otherwise named. See [the decision](../carrying-by-meaning.md).

**Test.** `CarryOverTest.aValueIsCarriedExactlyIfItKeepsItsMeaningAndSecrecyAndIsNamedIfNot`, with 120 random pairs of fields, failed at its first seed without the fix.

**Cost.** A label that is only reworded also stops its value, since nothing tells that from a new meaning.
