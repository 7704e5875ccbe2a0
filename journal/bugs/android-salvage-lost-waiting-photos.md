# android-salvage: a salvage lost the photos behind the camera

Status: fixed.

**Found** by reading, and listed as a small fault; a tester called it a loss. It has no script.

**Cause.** Waiting photos are sealed under `Device.applicationKey()`, which came from the device's secret. A salvage of that one row gives a new secret, and the camera roll then discarded them as damaged. The page's drafts have the same key.

**Fix.** The key gets a row of its own when it is first asked for. Either row is enough.

| Option | Verdict |
| --- | --- |
| Offer the photos as files before the salvage | Impossible: the key is what has rotted. |
| Seal them under the Android Keystore | Saves the photos and not the drafts, and needs a migration. |
| **A second row** | Built. No file changes its format. |

**Test.** `SalvageTest.theApplicationsKeyOutlivesTheDevicesKeys`.

**Cost.** One row. A tablet whose secret rots before this release has first opened its app is not helped.
