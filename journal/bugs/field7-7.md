# A whole link was called bad JSON

**Found** by a tester, with the script `field7-7-a-link-saved-on-windows-is-called-bad-json.py`. Another met it on the welcome page, as deck-18.

**How it showed.** A link with a byte order mark, brackets, mail quotes, a capital letter or a no-break space was refused, with a false cause.

**Cause.** Three places wanted the prefix first, and dropped only ASCII spaces.

**Fix.** `InvitationLink` drops whatever cannot be part of a link, and the others ask it. The signature guards the rest.

**Test.** `DeadLinksTest.aLinkOutlastsWhatMailAndEditorsDoToIt`.

**Cost.** None. Words before or after the link are still refused.
