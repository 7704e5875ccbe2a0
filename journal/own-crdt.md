# Why the CRDT is our own, and how operations name each other

## The problem

Devices must agree even when a member is hostile, and a document of 100,000 changes must open without
replaying them while still taking an edit that forked weeks ago. The figures in this section come
from MEASUREMENTS.md; we did not repeat them.

| Library | Why it does not do |
| --- | --- |
| Automerge for Java 0.0.7 | Loading grows with history (0.6 s at 100,000 changes). When two changes share a sequence number, the first to arrive wins, so a cloned tablet splits the fleet. 53 of 208 one-bit mutations left a document unloadable, and one killed the JVM. |
| Loro 1.20 | Its full snapshot loads in 2.7 ms, but a late merge takes 521 ms. Its small snapshot refuses edits that forked before it. |
| Yjs 13.6 | Merges quickly, but loads overwritten fields in 134 ms, and is JavaScript. |

All three name an operation by an author id and a counter that the author picks. That is what a
hostile member or a restored backup breaks, and a wrapper cannot repair it.

## Naming an operation

A field edit may cost about 35 bytes, of which its key and value take 28. So a write cannot list the
writes that it replaces, and a reference cannot be a hash.

| Option | Outcome |
| --- | --- |
| The full hash and an offset | Not built: 33 bytes a reference, against 7.8 for a whole keystroke now. |
| The hash of a run's first change and an offset, as the design suggested | Not built. Each change that refers to another run still carries a hash. It also needs a rule for a forked run, and a check that the target is in the change's past. |
| A hash prefix | Not built. Short prefixes can be ground to collide, and which change a prefix means then depends on what has arrived. |
| **Distance in depth, and rank by hash among the changes at that depth in one's own past** | Chosen. One to four bytes for the change. |

This departs from the design's recommendation and keeps its requirement: ids still derive from
hashes, and no author picks one. A change's hash fixes its past, so a reference means the same
everywhere, and there is no way to spell something outside that past. Authors play no part, so a
clone needs no rule and opening a store starts nothing. In memory the ids of a typed run are
consecutive numbers, which keeps text compact.

The price is that a reference into a concurrent stretch scans the changes at that depth, and that an
edit must have seen everything that its author holds. With more than 64 heads, empty changes join them
first. Choosing 64 of them would have been cheaper, but the edit could then lose to a value that its
author had on screen.

## Overwriting without naming

A write removes whatever is in its past at that path. It therefore needs an ancestry test, where
other CRDTs carry a list of predecessors. Two shortcuts avoid the test nearly always: a change that
follows all heads has seen everything, and so has one about its own unbroken line. For the rest, see
[wide-histories.md](wide-histories.md). A field edit comes to 31 bytes, or 32 in a long document.

## What checks it

A model in the tests states the rules over the whole set of facts, with real Fugue trees and explicit
sets for pasts, and shares no code with the product. It agreed from the first run. The two bugs that
we did find were outside its reach, because the model had the same mistaken rule or no held changes:
see [merge-rules.md](merge-rules.md).
