# purser-1: A grant of another role hid a stand-in

**Found by** the tester of the fixes of rights, with the cause.

**How it showed.** A mate made Ben a reader and then a writer, or an admin. Head office, which had not heard, made him a writer. His saved report fell with the mate.

**Cause.** A stand-in had to give the very same role, and follow the same grants of other roles, even fallen ones and those that lowered nothing.

**Fix.** A stand-in gives at least the role, and only what takes that role away sets two grants apart: a removal, or a standing demotion below it. Of two concurrent grants a device cites the lower, since the higher can stand in for that.
A space's access version now names each fallen grant that has a stand-in, by device. It had named the stand-ins, which missed a change when one served twice.

**Limit.** A bundle cites one grant. If one admin makes Ben a writer, and another who knows of that makes him an admin, his edits rest on the first alone.
They are held if it falls, and can be admitted. The reason is that of [purser-2](purser-2.md).

**Tests.** Five new cases of `RepeatedGrantTest` failed without the fix. So did `RightsPropertyTest.aStandInIsAsGood…`, which checks in random histories that whatever ends or lowers a stand-in reaches the cited grant too,
that none is passed over for nothing, and that the order of delivery does not matter.

**Cost.** None in formats. It applies only to bundles of 0.5.0.
