# device-8: a flipped key emptied lists, and salvage did not mend it

Status: fixed.

Found by the tester of device fixes. With one bit flipped in the key of a catalog's progress row, salvage took the space from the rotten key and dropped nothing, so lists
and exports were empty. One in a space's head made salvage fail. The same rule cures both, and [TABLETS-9](tablets-9-rot-that-nothing-noticed.md) explains it: the row's
mirror still has its true key. That fix was written before this find came in, and I did not see this script fail.

Test: `RottenKeyTest.inTheIdOfASpaceASalvageBringsBackItsListAndItsUnsentWork` flips a bit of the space's id in both rows, and salvages. A second reader added it, and saw it fail with
the mirrors taken out: "a founding record belongs to another space", as in the tester's report. That is the head's half, at which the test stops.
