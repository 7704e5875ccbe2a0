# A tablet of 0.1.0 is told to "sync again later"

Status: closed. That release no longer [runs beside this one](../one-earlier-release.md).

This is in the project's own record, and a script shows it. A 0.1.0 tablet meets a record that it cannot store. It asks "is this build old?", is rightly not up to date, and then adds the line that it prints after every unfinished sync.

A released build cannot be changed. A gateway could turn it away with other words, but its unsent work must still get in, and [it must still hear of removals](rights-5-old-tablets-hear-of-no-removals.md). So we leave it its sync.
