# The merge module's packages

The module was one package of about 160 files. An earlier study named five: `graph`, `crdt`, `edit`, `conflict` and `snapshot`. Applications import `Transaction`, `Json` and the
exceptions from `org.blindrelay.merge`, so those had to stay there.

## The root lies at the bottom

Everything uses `Json` and the exceptions, while `Transaction` used nearly everything. With both in the root, every package would be in a cycle with it.

| Option | Why or why not |
| --- | --- |
| Leave the root out of the rule, or count it as two layers | The cycle would stay, and only the test would not see it. |
| Make `Transaction` an interface | Programs that were compiled against a release would fail to link. |
| **Make it an abstract class** | Old programs link. `Document` and the other classes that only `client` uses move to where they belong. |

`text` and `undo` were added to the five. Each is about 20 files with one job, which would otherwise have made `crdt` and `edit` too large to survey.

## What had to be untied

The state kept two caches whose types belong to the listing of conflicts; it now holds them as a `Memo`. `Transcript` read the sequence itself, which `Transcriber` now does for it.
Six smaller references pointed upwards, and each was moved or became a parameter. The members that other packages use were found with the compiler's tree API, and only those became public.

## What it costs

Many fields that were visible to one package are public now, and only the documentation says that they are internal. `crdt` is still 65 files. A text's review and a list's doubts stay in it,
because a snapshot stores their results. The marks stay too, because each class both reads its mark and writes it through the `Editor`. The tests share their helpers, and remain one package.
