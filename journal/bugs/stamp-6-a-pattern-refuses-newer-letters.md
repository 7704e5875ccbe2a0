# stamp-6: `\p{L}` refuses newer letters

**Found** by the tester of the document fixes. A name in Georgian capitals broke `^\p{L}+$`, so its report could not be signed. 0.4.0 took it.

**Cause.** The fix of deps-2 moved patterns to RE2/J, whose Unicode tables are older than Java's.

**Fix.** `UnicodeProperty` spells each property out from the platform's tables, which 0.4.0 used.

**Test.** `UnicodePropertyTest` compares the two, character by character.

**Cost.** A process scans all code points once for each property that it meets. A pattern may have `\p` at most 100 times. The tester of this fix found that 100 in one class took over a minute to compile, so a class takes only about four of the largest.
