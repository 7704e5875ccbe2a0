# The second of two files with one name had no history

Status: fixed.

Found by the tester of the office's commands. `attachmentHistory("IMG_0001~1a2b3c4d.jpg")` was empty.

That name is made up when the files are listed, and no change gave it. The history now also has the changes that
attached the very file that is listed under the name.

Test: `AttachmentHistoryTest.eachOfTwoFilesWithOneNameHasTheChangeThatAttachedIt`.
