# scuttle-1: "Saved" over an admission that no server had

Status: fixed.

**Found** by the tester of the app's fixes. An administrator with no link restored a held edit. Her page showed `unsafe` as "Saved", while a shipmate who was up to date had `seaworthy`. 0.4.0 does the same.

**Cause.** A document's status looked only at its own bundles. The held one had been on the servers all along, and the admission lies among the space's access records.

**Fix.** A log's view counts an item as unsaved while an admission of it is. Statuses, queries and events all read that view.

**Test.** `SavedWorkTest`, in the test of an inspector who changes ships, failed without the fix. No random test has this check.

**Cost.** One lookup for each admission whenever a space has something unsaved. `unacked_changes` stays 0, since an admission is no change; `unacked_items` counts it.
