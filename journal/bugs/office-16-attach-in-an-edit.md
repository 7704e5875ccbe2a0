# A file attached inside `edit` could never be read

Status: fixed.

Found by the tester of the office's commands. `edit(e -> e.attach(name, bytes))` returned, and the name was listed,
but reading it said "malformed".

`Transaction.attach` was public, beside `detach`, but its bytes are the library's reference to stored chunks and
not a file's content. It is no longer public, so such a program fails to compile instead of losing its file. The
library itself goes through `Attachments.attach`.

Test: `AttachmentHistoryTest.anEditFunctionIsOfferedNoWayToAttachBytesThatCouldNeverBeRead`.
