# quill-9: A false Meanwhile for one's own number

**Found by** the tester of the fix for [screen-1](screen-1-two-corrections-online-save-a-third.md), before its release.

**How it showed.** Typing 11,5 alone gave "Meanwhile: 11.5".

**Cause.** The line showed whenever the typed text differed from the stored value.

**Fix.** It shows only while an arrival is held back. See [quill-2](quill-2-a-null-destroys-the-notes-being-typed.md).

**Test.** `OwnFormsTest.aDecimalCommaIsNoShipmatesEntry`.
