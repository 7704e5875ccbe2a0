# TABLETS-16: two tablets that wrote one file name spoiled the file

Status: fixed.

The tester of tablets found it. Two tablets ran `file write` with one name in a shared folder. One reported success, and the file was damaged.

Both wrote to the same draft, `NAME.partial`, and the slower went on after the other had renamed it. Each draft now has a random name. The
finished file gets its name by a hard link, which fails if the name is taken. Where the file system has no links it is moved, after a look
at the name; two writers who finish within that instant could still replace one whole file with another. A killed writer's draft is no longer
overwritten by the next try, and stays until someone deletes it.

`FrameWriterTest` shows it.
