# strake-5: a hold mixes a text, unmarked

Status: fixed from format level 0.6. 0.5.0 has it too.

**Found** by a tester. Cy corrects "Plate 12 mm." to 92. Bo sees that, and corrects it to 15. Cy is removed, and that edit is held. The text reads "Plate 1152 mm." with no conflict, and only the document's warning of held edits.

**Cause.** The hold brings back what Cy erased. Bo's erasure hits only hidden characters, and his typing stays. Sentences are judged only where branches merge, and this history is linear. The opposite order has a rule: `CoveredWork` raises a conflict when work is admitted that an edit did not see. Nothing does so when work is held that an edit did see, except beneath an undo.

## Designs

All were argued from the code. Only 6 was built.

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

## Chosen

Design 8 was recommended at first. But its write has no author who asked for it: it would move heads under open pages, turn saved reports unsaved, and need rules for restored folders and for every writer making it at once. A reader would wait for it.

Design 6 was built. The objections were weaker than they looked. What is held already follows from access records that devices get at different times, and the level is one more of those. It rides on each decrypted `Change`, as `held` does, so every reader of a history has it.
A raise changes the space's access version if it has removals, so its published snapshots are made anew once. An export's verifier always marks such a mix, since no earlier release reads beside it.

`HeldMixes` takes each text that an edit spliced while work in it, now held, was in effect.

- **Find.** Replay the last such edits' own versions under today's holds. A sentence is nobody's unless that author had it, or someone left it just before a held change.
- **Offer** what shows, the present text with the held work put back, and the present text without those edits. So a choice keeps later sentences.
- **Settle** by an overwrite, by a sign-off for which the work was held already, or by typing until no such sentence is left.

## What the random test found

`HeldMixesTest` demands that a text with no conflict has only sentences that someone left.

| Step | Stories that fail | What they showed |
| --- | --- | --- |
| Before | 136 of 3,000 | |
| The rule above | 8 of 3,000 | An admitted removal of the field leaves only what a later correction typed, such as "104". `CoveredWork` had passed that over. |
| That is disputed too | 2 of 3,000 | I guessed that an edit made apart had changed the sentence, and kept the dispute until someone types. Both still failed. That rule stays, as the safer one. |
| What was typed into a held overwrite counts by itself | 18 of 30,000, from 27 | The value that came back had hidden it in the author's own version. |
| The author's own text is offered if nothing else differs | 10 of 30,000 | The two remaining outcomes had been equal, so no conflict was listed. |

## The last nine

In those, a hold or an admission crossed edits that were made apart, or a choice between them, so no author's own version led to the mix.
I had thought that finding it takes judging each merge again. It is enough to ask what the test asks: `StraySentences` takes a text with held or admitted work, and disputes it if it has a sentence that no version of it had, as that version's author saw it. The outcomes are what shows, and what each last edit left.

| Versions searched | Mixes left in 30,000 stories | Texts disputed needlessly |
| --- | --: | --: |
| The last edits', the signers', and those just before or of held work | 0 | 11 |
| All, which takes quadratic time in a text's keystrokes | 0 | 0 |
| **The first kind, and the latest 32 others** | 0 | 0 |

The next 30,000, which I had not looked at, all pass too. The stories have at most 30 steps, so a long history can still get a needless conflict, which one choice settles. `HeldMixes` stays, since it offers better outcomes, and keeps a dispute open while someone types beside it.

**Cost.** A document that ever had a hold reads its history up to three more times when its conflicts are first listed. The verdict is then kept until an edit comes that was made apart at a place with such work, or under other holds. I did not time it.

[strake-4](strake-4-an-author-was-named-by-todays-holds.md) is the same mix inside a conflict. It is now called merged there, but Bo's own 15 is still in no outcome, since a further outcome would change the conflict's id.
