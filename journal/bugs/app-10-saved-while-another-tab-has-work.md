# app-10: "Saved" while another tab's photos were unsent

Status: fixed.

**Found by** the testers of the browser app. One tab was closed with 11 photos waiting. The other said Saved, and sent
nothing until it was reloaded.

**Cause.** A page looked for drafts only when it connected, and its badges knew only its own outboxes.

**Fix.** A page tells the others when it has stored a new draft. The message is empty, since a page of another program
on that port could listen. Each of them opens the draft to learn its report, shows *Storing…* for it, and waits for its
lock. So it sends the draft as soon as the owner closes.

The *Not saved* list now also has unsent deletions, and reports that only the browser has.

**Left as it is.** The testers also saw an idle tablet say "Up to date" for a minute with every server frozen. Frozen
servers save nothing new, so that stayed true, and an edit changes it at once. A silent link can only be told from an
idle one by waiting.

**Tests.** `TwoTabsTest.oneTabTellsOfTheOthersUnsentWorkAndSendsItWhenThatCloses`,
`UnsentWorkTest.theListOfWhatIsNotSavedHasDeletionsAndReportsThatOnlyThePageHas`.
