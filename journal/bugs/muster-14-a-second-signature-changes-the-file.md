# muster-14: a second signature changed the issued file

**Found** by the tester of people and sign-off. An equal file is the guide's test for a forgery.

**Cause.** Of several sign-offs on one version, their hashes chose.

**Fix.** One that follows another is not chosen. Of those made apart the hash still chooses, so the commands warn whenever there are several, and `--sign-off` takes the seal that a file prints. They also warn of one that was replaced.

**Test.** `SignOffTest.theFirstSignatureOfAVersionIsIssuedAndASealNamesItsSignOff` failed before.

**Cost.** With several sign-offs, choosing reads the history once more.
