# api-5: a repeat made the edit twice if something had been held meanwhile

Status: fixed.

**Found by** the tester of the local API: `Bow: cracked. cracked. `, and one increment counted 2.

**Cause.** Three things. The comparison included a mark that depends on what is held now. A first try that was
itself held is no head, so the version looked current and nothing was looked up. And the right to write was checked
first, so a device that had become a reader was told "refused" of an edit that was made.

**Fix.** `Tries` compares without marks, on the version as it was seen
([app-1](app-1-heads-do-not-name-a-version.md)), and looks among held changes too. The right to write is checked
after that. While one of the document's bundles is damaged, a write that may be a repeat is refused, since its
first try may lie there.

**Tests.** `SeenVersionTest.aWriteThatWasMadeIsFoundThoughItIsHeldAndTheDeviceOnlyReads`, and
`SeenVersionPropertyTest`.
