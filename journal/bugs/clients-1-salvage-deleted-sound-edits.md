# Salvage deleted sound unsynced edits beside a damaged access record

Status: fixed.

Found by the tester of clients, who flipped one bit in a private row and one in an access record. Salvage
said that a page of edits "could not be read", and deleted it. The page was sound.

`BacklogSalvage` looks through the space's rights for the grant and key that decrypt the pages. With a record
damaged it found none, and took that for "every page is lost".

It now leaves the pages alone if they and their head can all be read. If some are lost too and the rest cannot
be decrypted, it refuses and changes nothing. A first version refused in both cases, which would have left this
tester's device unable to salvage, and so unable to sync. It was changed before the tester's script was run.

Test: `SalvageTest.soundEditsStayWhileAnAccessRecordIsDamaged`.
