# quay-1: a leaver with the only copy is retired if it starts without its store

Status: open. No fix has been tried.

The tester of the servers' newest fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

It is [depot-9](bug-depot-9-leaver-with-the-only-copy-is-retired.md) by another way in. The node is stopped to mend its disk, and starts once with an empty `data/`. It is retired, though the replicas report that they lack objects, and is refused when it returns with the disk.

**Cause.** `Endangered.byRetiring` asks the replicas only about a leaver that is silent or stuck. One that answers and holds nothing is taken to have handed everything over.

**To try.** Treat a leaver that has lost its store like a silent one, by a mark that outlasts vouching. Or retire no node at all while a replica of a moved partition lacks something.

**Script.** `known-bugs/run quay-1`
