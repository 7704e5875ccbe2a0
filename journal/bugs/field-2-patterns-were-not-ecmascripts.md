# field-2, field-5: patterns did not match as ECMAScript's do

Status: fixed. Found by a study that the project was given, not our own.

**Seen.** `^([Nn]/[Aa]|N\d{3}|-)$` let `n123` be signed, and `^\d{02}$` refused `12`.

**Cause.** We passed most of a pattern on to RE2/J as it was spelled. RE2 reads `{02}` as text. It also turns `[Nn]` into a letter that ignores case, and then merges it with the `N` of the next alternative.
Our random test compared with Java's engine, and had no capitals and one count.

| Option | Verdict |
| --- | --- |
| Add a character that no text has to each class, as the study proposed | `(P\|p)` and some negated classes also become such a letter. |
| Wrap each alternative in a capturing group, which RE2 does not merge | Argued only. Its matcher recurses for each, so the largest patterns would need about twice the stack. |
| Our own matcher | It would be the third engine here, and the least tried. |
| **Parse the pattern, and write it anew as sets of code points** | Chosen. Each set gets a lone surrogate, which is swapped out of the text. |

The parser also refuses what is no pattern, such as `\B+`. The limit on properties in one class is gone, since they are now merged before RE2 sorts them.

**Tests.** `TextPatternTest` compares 20,000 seeded patterns with Rhino. We had expected an engine to be right: Rhino 1.9.2 matched half of an emoji with `[^\S\n]`, so the test gives it a stand-in.
Once, outside the build, 100,000 patterns with 30 texts each were compared with V8, emoji included:

| | Accepted | Matched otherwise, or no pattern |
| --- | --: | --: |
| 0.5.0 | 71,227 | 3,744 |
| Now | 70,721 | 0 |

The generator favours the faults, so the first figure is no rate for real forms. `\p` still follows the platform's version of Unicode.

## On Android

The study of tablets found two more faults. Neither fix was run on Android.

**The meter bounded nothing.** Android's engine copies the text with `toString`, and never calls `charAt`. `MeteredText` now refuses to be copied, so a pattern that only 0.4.0 could publish is a problem there, and its report is signed on a computer.
A thread with a time limit was rejected, since native code cannot be stopped.

**The validator calls `BigInteger.intValueExact`,** which Android 10 and 11 lack. Patching its jar loses the overflow check, and reaches no app that takes the library from Maven.
`Sizes` replaces the nine keywords concerned, and compares without narrowing. `SizesTest` loads the validator with that method renamed; all 13 cases failed before.
