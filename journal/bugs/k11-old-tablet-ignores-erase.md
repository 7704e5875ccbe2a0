# K2 and K11: what a tablet of 0.1.0 does

Status: K2 is [fixed](k2-an-unmarked-edit-hides-admitted-work.md); K11 is closed, since 0.1.0 no longer [runs beside this one](../one-earlier-release.md).

Since [K12](k12-releases-show-different-values.md), an old tablet gets nothing that a new one writes. Both scripts began by having one sync beside new devices, and so could no longer tell. Their replacements make the same history
with 0.1.0 throughout, then upgrade the nodes and the administrator, and demand the same outcome. Both still failed then: an edit that 0.1.0 made over a held one hid it after the admission, and a revoked 0.1.0 tablet does not erase.

K11 has no fix. 0.1.0 erases only when it reads its removal in a sync, so a node would have to go on serving a revoked device, in that release's way, for anyone who claims to run it. An erasure is only a request, and shutting
the device out matters more. An old tablet that is *not* revoked does hear of the removal that follows a revocation; see [rights-5](rights-5-old-tablets-hear-of-no-removals.md).
