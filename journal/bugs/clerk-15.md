# A start dropped the values that its caller gave

**Found** by a tester, with the script `clerk-15-a-start-drops-the-values-that-its-caller-gave.py`.

**How it showed.** `POST /start` answered 200, and the report lacked the given finding and the ship's new name.

**Cause.** The carried values were laid on top, because the page sent the form's blanks and defaults as its value.

**Fix.** `StartingValue` lays down defaults, then what is carried, then what is given. Given rows follow the carried ones, and a blank replaces nothing. The page sends no defaults.

**Test.** `CarryOverTest.defaultsLieUnderWhatIsCarriedAndWhatIsGivenOnTop` failed without the fix.

**Cost.** A program that sends defaults as its value now overrides what is carried.
