# An application that copied its own folder lost its locks

Status: partly fixed. It remains on macOS, and between containers that share a folder.

Found by the tester of clients. An application copied its open folder with `Files.copy`. A command was then
let in beside it, and the store was ruined.

A process loses a POSIX record lock when it closes any descriptor of that file. Both `lock` and SQLite use
those, and Java offers no other kind.

The file `lock` now names its holder's process. A second process that gets the system's lock still waits while
`/proc` shows that the named one has this very file open. A start time, as a node's `pid` has, would not do: the
name is copied with the folder, and outlives a device that is closed while its program runs on. Looking at the
open files settles both, and a reused process id too.

The guard needs `/proc`, so it holds on Linux and Android, between processes that can see each other. Windows
does not drop locks in this way. On macOS the manual now says not to read an open device's files.

Cost: each opening writes 16 bytes, with no fsync.

Test: `DeviceFolderTest.anApplicationThatCopiesItsOwnFolderStillHoldsItAndNotTheCopy`.
