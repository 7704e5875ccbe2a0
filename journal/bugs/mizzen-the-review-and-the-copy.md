# mizzen-1 to 6: the review and the customer's copy

A tester took the tanker survey through two inspectors and a return, in the browser. Nothing was lost, and nothing false verified.

| Name | Seen | Cause | Fix |
| --- | --- | --- | --- |
| mizzen-6 | `--with-other-keys`, which a script may always pass, put internal fields in the file. | One list had both kinds. | No option issues an internal value. |
| mizzen-4 | An office remark headed the customer's copy. | Signing and submitting had the same label, and only one is internal. | Each label says who reads it. |
| mizzen-1 | A withdrawn approver's sign-off took a report out of the queue. | The closing note was judged as an edit, and its seal as a seal. | It counts only if its seal does. |
| mizzen-2 | A submission that crossed a sign-off stayed for good. | Signing again returned the first sign-off. | It makes another while the review is open. |
| mizzen-5 | Retiring a version everywhere left later spaces with no form. | The directory kept one version of each. | It keeps all, in order. |
| mizzen-3 | A comment made the signer read again, though the guide said that notes stop nothing. | Notes are heads. | The guide was wrong: a signer should see a return. |

With 603 drawn photos of 400 kB and the app's own previews, the copy had 14.0 MB and the originals 242 MB. In one run on a busy machine, signing took 3.5 s, issuing 0.3 s, and verifying 0.9 s, or 3.6 s with the originals. Carrying 602 photos over took 7.8 s.

Not done: a carried finding looks like a new one, and a second submission does not show what has changed since the first.
