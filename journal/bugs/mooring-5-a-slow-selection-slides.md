# mooring-5: A slow selection in a disputed text took other figures

**Found by** the tester of the page's fixes. A drag of 1.2 s over `15` selected half a sentence, which the next key overwrote.

**Cause.** A press counted as over after a second, since a menu never reports its end. The text then slid under the pointer.

**Fix.** A press in a text ends only when the browser says so.

**Status.** Since 0.6.0 a disputed text [no longer changes when it is tapped](page-4-a-field-and-its-card-say-what-nobody-wrote.md), and the test went with that.
