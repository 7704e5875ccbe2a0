# Typing was in no outcome when a text was overwritten twice

Status: fixed.

**Found by** the tester of documents. Cy typed into the notes at sea. In port Ada overwrote them and typed into her version,
while Bo overwrote that. The conflict offered Bo's text and Cy's, and Ada's typing was in neither.

**Cause.** The rebuilt value left out the first overwrite and all that followed it, and then stood for all surviving typing.

**Fix.** That of [documents-3](documents-3-edit-of-removed-row-lost.md). An author's version leaves out what was typed into
another generation of the text, so the two do not run together. The first outcome is now named after an editor whose work it has.

**Test.** `UnseenEditsTest.typingIsOfferedInEachGenerationOfAText`.
