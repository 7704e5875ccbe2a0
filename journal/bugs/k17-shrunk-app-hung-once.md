# K17: a shrunk app hung once

Status: open. It did not show again, so there is no script.

The project's own record has one hang in 377 runs of a build that ProGuard had shrunk without the map's keep rule. The tester of open bugs ran that build 72 times in four minutes at 44eca624, on a machine
with a load of about 100. Every run exited with 1 and the expected message, the longest after 5.2 s. At the recorded rate, 72 runs would more likely than not miss it.

A second try, at bdae41c7, ran such a build for 31 minutes, one run after another, each on fresh copies of two enrolled devices and with no cluster running. The machine's load was 40 to 150 on 32 cores.
All 933 runs exited with 1 and "it has no nodes", the longest after 3.4 s. At 1 in 377, so many runs would show a hang 11 times in 12. So it is rarer than that, or needs something that these runs lacked,
or has gone. The cause is still unknown. It was only ever seen in a build whose keep rule had been taken out on purpose.

With no known trigger, no script can be expected to fail, or have a control. `ShrunkLibraryTest` has the app print its threads if it ever hangs.
