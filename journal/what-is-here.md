# One answer to "is it all here?"

## The problem

Testers found fourteen ways in which a tablet with part of a space gave a wrong answer, or made one last. They are in `bugs/`, as gangway-4 to -9, -13, -15 and -16, log7-1, joiner-short, older-value, deck-2 and salvor-7.
`Holding` knew how much of a document was here, but each caller had to remember to ask, and its `UNKNOWN` allowed everything.

## The rule

`Holding.of` gives the answer, and `Documents.requireWhole` refuses all but `WHOLE`, so a new state refuses until someone decides otherwise.
Signing, taking a name, and publishing, retiring or choosing a form call it. An export, and starting from an earlier report, also want no edit that waits.
The check has a background sync fetch what is awaited, so a later try succeeds. It does not itself go to the network: it runs under the device's lock.

## Options

**When a shipmate ends joining.**

| Option | Verdict |
| --- | --- |
| Never: only the cluster does | A newcomer at sea could edit no older report for weeks. |
| When the log is as long as the cluster's | The device's own edits pad its log, and equal lengths need not be equal items. Used only if the cluster has not named all documents. |
| When each named document is here | Chosen. It is then like any tablet that has been offline. What its last sync left out still names the space. |
| A third state, "as good as a shipmate, but for these names" | It would keep older reports editable beside a shipmate who is far behind. It is a stored state, and every reader of `isJoining` would need a decision. |

My first version restarted running syncs when a shipmate ended joining, so that a whole sync would follow at once. That also fails the meeting itself, so I took it out.

**The newest reports and P4.**

| Option | Verdict |
| --- | --- |
| Repeat their round until the logs stand still | It never ends while a shipmate types. |
| Repeat it twice, and then warn on all 48 | Every report of a busy ship would warn all day. |
| Fetch the news inside the last round | Chosen. A lease withholds acks for the whole space, whatever topic was read, so this is what a whole space does already. |

I reasoned about the first two, and built only the third.

**Signing beside an edit that waits.** It stays allowed. A whole twin with the same items has the same edit waiting, and the sign-off is honestly "amended" once that shows.
A refusal would let one edit whose past is lost stop a report's sign-off for good. A stale report can be signed too: one broken link at the quay would otherwise stop all signing for a voyage.

**Listing forms in a space that is merely behind** stays allowed, like listing its reports, since the page needs them to show those. No report can be started there.

## Still wrong

Without its two exceptions, the tester's `random-joining.py` holds with seed 3, and fails with seed 102 at 140 steps. A joiner that has part of the history calls a saved report `text_saved`, with no warning.
That errs on the safe side. I suppose that the photo's header is in its log, where no quorum has vouched for it yet, while the warning is given only for a header that is absent. I did not trace it.

## What the tests missed

`JoinPropertyTest` compared each joiner with a whole device, but sorted the sign-offs, had no forms, and its shipmates were never 48 reports behind. It now has those checks, and a voyage among older copies. Even so it passes on the old code, with its usual seeds, so only the stories in `HoldingStoriesTest` are known to find these bugs. My guess is that the old code took the missing report unasked, since it did not count those that were here among the 48.
The storms held a joiner's reports only to the moment at which its sync was asked for. They now use the moment of completion, and a warning that a report is still to come excuses it only if an export of it is refused too. A report that says that it is stale is still excused.
