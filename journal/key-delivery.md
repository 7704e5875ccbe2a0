# Getting a new key to 40,000 members

## The problem

A removal must take its administrator under 15 s, and cost each member under 10 KB. HPKE seals in
141 µs (MEASUREMENTS.md), so 40,000 wraps take at least 5.6 s. They total 3.6 MB, which no member can
be asked to fetch.

A key tree, as in MLS, would make a removal logarithmic. We did not build one: concurrent updates to
it need an order, which offline administrators do not have, and the flat scheme fits the budget.

## The layout of the wraps

We laid out 40,000 wraps of 80 bytes with `Wraps`, changing its two constants, and took the worst
member's path. Each fetch depends on the one before.

| Wraps a sheet | Branches a node | Bytes on the path | Fetches | Parts in all |
| --: | --: | --: | --: | --: |
| 200 | 200 | 25,801 | 1 | 200 |
| 64 | 700 | 30,697 | 1 | 625 |
| **32** | **48** | **5,850** | **2** | **1,277** |
| 16 | 16 | 3,107 | 3 | 2,667 |

No single level fits, so we took the fewest fetches that do. Up to 64 wraps stay inside the record: a
crew can then relay a new key at sea, where a shipmate holds no sheet but its own. The end-to-end
figures are in [access.md](../docs/access.md#figures).

Grants are not split that way. Every member must check every author, so a newcomer to that space
downloads all 40,000. Proofs carried in each bundle would avoid it, at a cost to every bundle.

## Repairs

Who lacks a key after a race follows from the records, with no sheet fetched, so any holder mends it
unasked. Only the victim can see a bad wrap, so it publishes a request. A wrap is bound to its space
and sender. Otherwise a member of two spaces could be fed one space's wrap as the other's epoch, and
would "repair" that key to an outsider.

## A wrong guess

A hostile writer can start an epoch that nobody can open. To let its removal end the wait, the first
version ignored a removed device's epoch unless a bundle *in effect* used it.

Seed 330 of `AccessPropertyTest` showed a member that was "up to date" and lacked an edit. The edit
was under a good key, but depended on a *held* edit under the ignored one. A device now asks for every
key that it lacks, and waits if any change in effect depends on one. It follows changes' dependencies
and not bundles' headers, because a header can name anything, which would let the vandal make the wait
permanent.
