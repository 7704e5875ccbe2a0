# An undone slip counted as the second person

**Found** by a tester, with the script `clerk-7-an-undone-slip-counts-as-the-second-person.py`.

**How it showed.** A colleague changed a field and undid it. The only author could then sign.

**Cause.** Any change that wrote something made an author.

**Fix.** The history is merged again with all other people's changes held. If that gives the same value and files, but for blanks, the signer is the only author. Asking who wrote each value would not do, since an undo writes the old value anew under its own author.

**Test.** `ReviewTest.aColleagueWhoseWorkDoesNotShowIsNoSecondPerson` failed without the fix.

**Cost.** One more merge when signing on such a form. A colleague still counts if the signer has edited a row or text that the colleague's undo put back.
