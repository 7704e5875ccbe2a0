# Which rows `put` takes for the same

`put` aligned equal rows and paired the rest by position. So dropping F0 while changing F1 rewrote F0
into F1, and a concurrent note on F1 was lost (the fault report). Sixteen of the first twenty cases in
`SavedRowsTest` failed on that code.

The costs are lopsided. A wrong pair moves someone's edit to another row in silence. A missed pair,
now that editing a removed row is a conflict, only asks a question. So rows in doubt stay unpaired.

| Option | Outcome |
| --- | --- |
| Pair by `id` only | Not built. The report's rows have none, and every changed row would conflict. |
| Count equal fields | Not built. `{F0, 12}, {F1, 11}` saved as `{F1, 12}, {F2, 11}` agrees as well by thickness as by frame, and five changed readings outvote one name. |
| **Infer the columns that name a row** | Chosen. Labels such as `F12` come first, then the column that kept the most different values. Hashing by column makes it linear. |

Two equally good columns that disagree pair nothing: `{at: 1, mm: 12}, {at: 2, mm: 11}` saved as
`{at: 2, mm: 12}` could be either row.

The property test draws lists named in four ways, then drops, adds, moves and changes rows while
another device notes every row. Both of its finds had rows named by a tank and a frame together:

1. Seed 370: in a list of two, the tank was unique by chance, and paired two different frames. A label
   that differs now wins, unless the other column has kept four values.
2. Seed 572: the thickness was unique by chance, and its change kept apart rows whose labels all agreed.
   Labels that tell all rows apart now decide first.

It then passed 20,000 seeds.

Rows with no name at all remain a guess. `{part: "bow", mm: 12}` saved as `{part: "aft", mm: 12}` has
the same shape as a finding whose text was corrected, and a list of one gives nothing to learn from.
