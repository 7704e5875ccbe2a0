# api-2: an unchanged put answered with one of several heads

Status: fixed.

**Found by** the tester of the local API. A program saved a report unchanged, and sent the answer as `seen`.
Its correction of `12.5` overwrote `Tank` further on.

**Cause.** With nothing to write, `Committer` returned the first head. That names a version without the
other heads, which the caller never saw.

**Fix.** If no single change names the present version, the answer is an alias for it, kept in a private row
(see [app-1](app-1-heads-do-not-name-a-version.md)). It serves wherever a version is named on that device.

The tester proposed an empty change that joins the heads. That would break "an equal put writes nothing",
and two devices that each save on every event could answer each other without end.

**Cost.** One small row for each such version.

**Test.** `SeenVersionTest.anUnchangedPutWritesNothingAndNamesTheWholeVersion`, and the random test.
