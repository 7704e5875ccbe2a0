# hawser-2: a salvage dropped a verdict in silence

**Found** by the tester of the latest fixes. Behind a bundle that rotted, a tablet went back to a version with another verdict and a photo. The salvage named only the photo.

**Cause.** A change was either a file or something to spell out. One that was both lost all but its file.

**Fix.** The salvage accounts for each operation. The only one that it makes again is the attaching of a file that still stands, one file at a time and replacing none.
Every value and every removal is spelled out, and so is a file that does not get its name, or was there already. `UnseenWork` and the repeating of whole changes are gone.
The same rule fixes hawser-3, hawser-4 and hawser-6.

**Also.** File names were spelled as pointers, so `bow~1a2b` read `/bow~01a2b`. The new random test showed that. They are now printed as they are listed.

**Wrong guess.** That test first demanded that every file still shows. But an edit can name a colleague's file whose bytes the tablet never had, and that one can only be spelled out.

**Cost.** An unsealed photo that replaced another no longer does so after a salvage. Both are listed until the user detaches one.

**Tests.** `SalvageTest.theValuesOfAnEditThatAlsoBringsBackAFileAreSpelledOut` and `RandomSalvageTest.everyUnsentEffectStillShowsOrIsSpelledOut`.
