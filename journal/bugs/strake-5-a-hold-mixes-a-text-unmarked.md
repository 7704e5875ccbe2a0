# strake-5: a hold mixes a text, unmarked

Status: open. 0.5.0 has it too.

**Found** by a tester. Cy corrects "Plate 12 mm." to 92. Bo sees that, and corrects it to 15. Cy is removed, and that edit is held. The text reads "Plate 1152 mm." with no conflict, and only the document's warning of held edits.

**Cause.** The hold brings back what Cy erased. Bo's erasure hits only hidden characters, and his typing stays. Sentences are judged only where branches merge, and this history is linear. The opposite order has a rule: `CoveredWork` raises a conflict when work is admitted that an edit did not see. Nothing does so when work is held that an edit did see, except beneath an undo.

## Designs

All were argued from the code. None was built.

| Design | For it | Against it |
| --- | --- | --- |
| 1. Every reader raises a conflict | Small: the mirror of `CoveredWork`. It covers stored histories. | 0.5.0 beside it lists none, so one device signs what another refuses to. A report that was signed on the mix turns `amended`, since `SignedTexts` settles only `text` conflicts. |
| 2. A held erasure counts once an edit builds on it | Bo's 15 shows. | It changes the values of stored changes. A removed author's erasure would take effect. |
| 3. Hold Bo's edit too | The 12 shows. | It changes values too, and hides saved work of a member in good standing. |
| 4. The remover writes a rival value | 0.5.0 would list the conflict too. | An admin who lacks Cy's edit lacks Bo's too, and later arrivals are missed. It also names a false author. |
| 5. As 1, but only for splices with a new mark, which level 0.6 allows | The changes alone decide, so all readers agree. | Anyone's edit may be held later, so nearly every splice needs the mark. It never covers what is stored. |
| 6. As 1, but only once the reader knows of level 0.6 | It covers stored histories, and 0.5.0 is gone by then. | The merge knows no level, and reading is never gated. Devices would differ until each has the record, and so would an export's verifier. |
| 7. A warning on the field, which is no conflict | It changes no meaning, at any level. | Queries, CSV, JSON Lines, the API and the page each need a new kind of mark. Nobody can settle it, and signing stays possible. |
| 8. As 1, but only in a document that has a change which switches the rule on | The changes alone decide. It covers stored histories, and earlier versions keep their meaning. | Someone must write that change. A reader without write access sees the mix until then. |

## Recommended

Design 8. From level 0.6, a writer's device that finds such a mix adds an empty change with the mark. Below that level the issue stays.

- **Find** it as `CoveredWork` does. `PastHolds.asSeenBy` gives the text as Bo left it. Compare that, the version before the held edit, and what shows, by `SentenceRule`.
- **Offer** what shows as merged, Bo's text, and the text without both edits. Bo's text may have Cy's words, so only a person's choice may bring it back.
- **Settle** it by an overwrite that was made during the hold, or by a sign-off for which the edit was already held. An admission ends it.
- **Test** it with `OwnWordsStory.withHolds`, plus a check that each sentence without a conflict is one that somebody left. Cross that with going back, undo and 0.5.0.

It needs a new kind of mark, a write that no user asked for, and a rule for sign-offs. That was too much for a late fix, and the only small design, 1, breaks the agreement with 0.5.0.

[strake-4](strake-4-an-author-was-named-by-todays-holds.md) is the same mix inside a conflict. It is now called merged there, but Bo's own 15 is still in no outcome, since a further outcome would change the conflict's id.
