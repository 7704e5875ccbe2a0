# K17: a shrunk app hung once

Status: open. It did not show again, so there is no script.

The project's own record has one hang in 377 runs of a build that ProGuard had shrunk without the map's keep rule. The tester of open bugs ran that build 72 times in four minutes at 44eca624, on a machine
with a load of about 100. Every run exited with 1 and the expected message, the longest after 5.2 s. At the recorded rate, 72 runs would more likely than not miss it.
