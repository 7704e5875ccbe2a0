# The checker wanted an access-only sync to show an edit without its past

Status: fixed. The checker was wrong, and the product is unchanged.

**Found** by seed 1000000012: "P4: tablet0 is up to date but does not show [e11, e24, e29]". Carriers only shifted the seed.

**Cause.** A tablet that was [joining](../joining.md) wrote e11, and its header left out the saved bundle that e11 follows. A shipmate took e11 and the two edits after it, but not that bundle.
It then ran an access-only sync, which names all documents as left out, so P4 does not cover the missing bundle. Without it, P2 forbids showing the three edits.
After such a sync the checker demands the edits that are on the disk and wait for nothing. It judged that by bundles' needs, which named every source until joining was built.

**Fix.** After an access-only sync, an edit is due only if the disk has every change that it depends on, directly or not. What other syncs must show is unchanged.

| Option | Verdict |
| --- | --- |
| Demand no edit after an access-only sync | It would miss such a sync hiding what the device has. |
| Excuse the whole bundle | The same bundles had edits of another document, which must show, and did. |
| **Follow each change's dependencies** | Chosen. In this seed it excuses those three edits and no other. |

**Tests.** `WaitingEditStoriesTest` failed before with the same violation. It also checks that the document warns, and that a whole sync shows the edit.
