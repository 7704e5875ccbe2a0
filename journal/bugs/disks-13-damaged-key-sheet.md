# One server's damaged key sheet left a member without its key

Status: fixed.

The tester of server disks flipped a bit in one node's copy of a new key's sheets, in a space of over 64 members. A member that read from that node lacked
the key at every sync, until another member synced and sent it. The script showed it again for me.

A device stores an access record whatever becomes of its sheets, so that a removal is always seen. Nothing remembered the sheet, and nothing asked again.

The tester proposed to mark such a sheet as damaged. I did not: that would not mend the devices that already lack one, and a relayed record may have
sheets that no replica ever had, for which the device would wait for ever. Instead a sync that would end for lack of a key works out which of its own sheets are
absent (`KeySheets`), asks every replica for each once, and tries its keys again. That costs such a sync one more round for each level of sheets.

A replica dropped a snapshot's damaged chunk in the same way. It now forgives only parts that its source never had.

Test: `DamageSweepTest.eachKindOfObjectRotsOnEachReplicaInTurn`, for the kinds "sheet" and "snapshot's chunk".

The tester's script could not confirm the fix. With no harm to stop at, it goes on restarting nodes until their segments are packed, and then cannot find the sheets. I wrote another with the same
set-up and verdict, which spoils two copies at once so that the reader meets one. It shows the bug in 0.2.0, and passes now.
