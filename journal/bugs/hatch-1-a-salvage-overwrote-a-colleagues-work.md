# A salvage overwrote a colleague's saved work

Status: fixed.

Found by an outside tester of salvage. A tablet and the office each set a thickness and attached `crack.jpg`, apart. An earlier bundle of the tablet rotted. After the salvage the office's figure and photo were gone, with no conflict.

An edit behind a lost one was made again on the present document, so it claimed to have seen all that had arrived since.

`UnseenWork` now takes every change of another device as unseen, unless a surviving change of this one follows it. An edit that overlaps an unseen change is spelled out, and a file is attached under a rival's name.
I considered making the edit again on its old version, to keep the conflict. That version is lost with the change, and on too early a one a removal would do nothing and still be reported as made.

Cost: more edits are spelled out. If the lost edit was the tablet's first in a report, that is every edit of a field that someone else had filled in.

Test: `SalvageTest.whatIsMadeAgainOverwritesNoWorkOfAColleague`.
