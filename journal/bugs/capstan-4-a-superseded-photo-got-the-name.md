# capstan-4: a superseded photo got the name

**Found** by the tester of the latest fixes. A salvage by 0.4.0 kept eight takes of one photo. The next salvage gave the name to any of them, and its lines asked to detach the others.

**Cause.** The rows are in the order of their changes' hashes, and the first got the name.

**The order cannot be recovered.** A row has no dependencies, and the clock in its plaintext counts minutes. So the clock only sorts the lines, and a line says so.

**Fix.** A file from such a row gets its name only if no other kept or listed file has it. Otherwise it is listed under its rival's name, and its line says that the order is not known.

**The script was replaced.** It demanded that the last take has the name, which only luck could meet: it passed once before the fix. It now demands that no other take has the name, that the last is readable, and that no line asks to detach it.

**Cost.** The user picks among the takes, and none has the plain name until then.

**Test.** `KeptFilesTest.noneOfTheTakesThatAnEarlierReleaseKeptPassesForTheLast`.
