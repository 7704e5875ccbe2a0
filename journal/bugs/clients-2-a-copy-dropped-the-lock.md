# An application that copied its own folder lost its locks

Status: fixed.

Found by the tester of clients. An application copied its open folder with `Files.copy`. A command was then
let in beside it, and the store was ruined.

A process loses a POSIX record lock when it closes any descriptor of that file. Both `lock` and SQLite use
those, and Java offers no other kind.

**The first fix** named the holder's process in `lock`. A second process that gets the system's lock still waits while
`/proc` shows that the named one has this very file open. A start time, as a node's `pid` has, would not do: the
name is copied with the folder, and outlives a device that is closed while its program runs on. That left macOS, and
containers that share a folder, where the holder cannot be seen.

**The rest.** The holder takes the lock again four times a second, in two halves so that it is never without one, and wipes
its name when it closes. Whoever finds a name that it cannot look up waits until the lock has been free for 2 s.

Rejected: a Unix socket in the folder, which `Files.copy` fails on; `flock`, which takes a native library.

What remains is two faults at once: a holder that cannot be seen, and that freezes for over 2 s within 250 ms of reading its own `lock`.
It was tried between PID namespaces on Linux, not on macOS.

Cost: a thread while any device is open. After a crash on macOS or in another container, opening takes 2 s longer.

Tests: `DeviceFolderTest.anApplicationThatCopiesItsOwnFolderStillHoldsItAndNotTheCopy`, and `itHoldsItAgainstAProcessThatCannotSeeIt`, which I saw fail first.
