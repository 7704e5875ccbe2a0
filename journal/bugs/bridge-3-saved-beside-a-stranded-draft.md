# bridge-3: "Up to date" while a draft waited on a port that another program held

Status: fixed.

The tester of the app and the device found it. The app was killed during typing, and came back on another port. From its second run there, the page showed the report without the typing, under a green "Up to date".

**Cause.** The page knew that it could not look at the former port, and told nobody. The app's own notice lasted for one run.

**Fix.** For as long as a former port is out of reach, the page says at its top, and in its status, that edits may be missing. The user can dismiss that. The typing arrives once the port is free, as before.

No page can do more: a browser gives an origin's storage only to that origin. A cookie would cross ports, and could say whether there is a draft at all, but every other program on the machine would be sent it.

**Cost.** The warning also shows where there was no draft.

**Test.** `StrandedDraftsTest.aClosedPagesWorkIsFetched…`. I saw it fail without the fix.
