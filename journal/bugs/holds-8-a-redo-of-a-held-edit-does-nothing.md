# holds-8: a redo of an edit that has since been held does nothing

Status: open. `known-bugs/run holds-8` runs the seed.

**Found** by `NoEditIsLostTest.amongAllOfThem` at seed 1167, which is beyond its usual 150.

**How it shows.** A device sets a field and undoes that. Another has meanwhile had the edit held, but not its undo. The first hears of that, and redoes.
The redo is accepted and writes a change, but the value does not come back. The judge expects it to come back, or the redo to be refused.

**Not known.** The cause was not traced. The fuzzer lets a device go on editing after its work is held, and nobody has shown that real tablets can reach this state.
