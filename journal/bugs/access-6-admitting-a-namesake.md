# `space admit --author` admitted a thief's edits too

Status: fixed.

The tester of access admitted the last edit of a replacement tablet by name, and so also a forged one by the stolen
tablet of that name. `space held` had shown both alike.

**Cause.** The command compared names as text, and a space never told namesakes apart.

**Fix.** It resolves the name to one device, [as other commands do](access-2-revoking-hit-the-replacement.md). It
refuses even if only one of the two has held edits, since those may be the thief's. Members, held edits, histories and conflicts all get their names
from `MemberNames`, which now shows namesakes as `name~id`.

**Cost.** The first name that is shown after a change of records opens all the names in that space. I did not time it.

**Tests.** As for that bug.
