# screen-20: An erased report stays readable if someone was typing in it

**Found by** the tester of the app.

**How it showed.** The whole report stayed on the page and in *Save a copy*, also after a restart.

**Cause.** A draft has the whole value beside its edits, and the page reads nothing while an edit is refused.

**Fix.** While one is, the page asks whether the report is erased. If so, it drops the value and stores the draft without it. The
refused edits and photos stay until they are discarded.

**Test.** `ErasedPageTest.aDraftKeepsOnlyWhatWasNeverStored`.

**Left.** An edit of a one-line field holds that whole line. A draft is only cut down once a page of the app is open.
