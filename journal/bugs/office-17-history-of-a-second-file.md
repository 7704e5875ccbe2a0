# The second of two files with one name had no history

Status: fixed.

Found by the tester of the office's commands. `attachmentHistory("IMG_0001~1a2b3c4d.jpg")` was empty.

That name is made up when the files are listed, and no change gave it. The history now also has the changes that
attached the very file that is listed under the name.

The tester's program also calls [`Transaction.attach`](office-16-attach-in-an-edit.md), and so no longer
compiles. It was run without that call, with the same check.

Test: `AttachmentHistoryTest.eachOfTwoFilesWithOneNameHasTheChangeThatAttachedIt`.
