# Strings that become text, counters that are reset, and held edits

The rules are in [docs/guides/merging.md](../docs/guides/merging.md). These are the ones that had a real
alternative. None of the alternatives was built; each was dropped on a counter-example.

## Splicing a string that `put` wrote

JSON has one string type. A status field must conflict when two people set it, and a note must merge
when two people splice it, and the first write cannot know which it is.

| Option | Counter-example |
| --- | --- |
| Every string is text | Two devices set a status, and it reads "pittedsound". Every overwritten field also leaves hidden characters for good. |
| The text belongs to the write that made it | An overwrite silently drops a concurrent splice, and two devices that create one note get two texts. |
| The first splice copies the string into the path's text | Two first splices copy it twice. One keystroke costs the whole string. |
| **The first splice adopts the string under ids derived from its write** | Chosen. |

Adoption carries no content, yet the string may be overwritten and forgotten before the splice
arrives. So an adopted string always gets the same 4,194,304 places, all hidden but for its
characters, if it still stands. That is one run in memory, and both orders end in the same bytes.

## Setting a counter

A write could carry the total that it saw, which keeps the state constant. But when an increment that
it saw is later held, the total is subtracted without having been added, and "set to 10" reads 5. We
keep each increment until a write has seen it, in a section that loading does not read.

## Removing against editing

A map key is its path, so a removal cannot be told from the first half of a re-creation, and unseen
edits must survive it. A list item has an identity, so its removal can win outright. We let it: the
other rule brings back a finding that has one field and no description.

## Two bugs that the model could not find

Both appeared only when the property tests ran with more seeds than CI uses, or with a new property.

1. A map, list or text that had outlived its removal had no write of its own, and showed only while it
   had content. Emptying it removed its key, so `put` of `{"a": ""}` over such a text left no `a` at all
   (seed 394 of the `put` test). The model had the same rule, and every replica gave the same wrong
   answer. An edit that takes from such a container now first marks it as wanted.
2. We then added `LocalEditTest`: whatever was merged before, an edit must do what it would do to plain
   JSON. Seed 150 failed. A held change had adopted a string that was losing a conflict, and the next
   honest splice completed the adoption, so the loser appeared at the end of the text. A splice now
   erases such a string first, as any write resolves a conflict.

Convergence and agreement with a model say nothing about whether an edit does what its author asked.
That needed a property of its own.
