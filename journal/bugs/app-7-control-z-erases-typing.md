# app-7: Ctrl-Z erased typed text instead of undoing the last step

Status: fixed.

**Found by** the testers of the browser app, after removing a finding or a photo, or settling a conflict.

**Cause.** The key was caught on the report's element. When the pressed button vanished, the focus fell to the body,
and the browser's own undo took back the last typing.

**Fix.** The key is caught on the window while a report is open, except in the search box. The browser's undo is also
stopped at its `beforeinput` event, which covers its menu and other keys.

**Test.** `SlipsTest.controlZTakesBackTheLastStepThoughItsButtonIsGone`.
