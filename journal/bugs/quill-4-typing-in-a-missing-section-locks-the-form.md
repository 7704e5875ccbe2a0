# quill-4: Typing in a section that the report lacks locks the form

**Found by** the tester of the fix for [screen-1](screen-1-two-corrections-online-save-a-third.md), before its release.

**How it showed.** A shipmate made the section while the caret was in its field. The device refused the first key, and the rest
were lost.

**Cause.** An edit of the user's own version did not make the objects around its place.

**Fix.** An entry notes which of them its version lacks, and makes them with its first key. See
[quill-2](quill-2-a-null-destroys-the-notes-being-typed.md).

**Test.** `OwnFormsTest.anEntryInASectionThatOnlyAShipmateHasMadeIsOffered`.
