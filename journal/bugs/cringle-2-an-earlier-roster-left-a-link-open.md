# cringle-2: a device that 0.5.0's roster had dropped could still join

Status: fixed.

**Cause.** 0.5.0 passes over every note about an awaited device. If its roster dropped only that device, it found nothing to change and wrote nothing, so no later reader could tell that it had run.

| Option | Verdict |
| --- | --- |
| Take any roster's note without a mark of 0.6.0 for a drop | Misses the very case: there is no note. |
| Allow invitations only from format level 0.6 | No tablet could be invited until the last ship is upgraded. |
| A note that 0.5.0 cannot open, so that it applies no roster | It could not revoke a person either. |
| **State each awaited device also as a fact that 0.5.0 knows** | Chosen |

**Fix.** The person is put in a team such as `invitation 3f… of tablet-7`, which this release does not show. 0.5.0 takes back every fact that its roster lacks, and its plan says that the person leaves that team.
A device is awaited only by a note that follows such a fact which still holds, so listing it again revives no link. A drop that had not seen an enrolment wins and is reported, like any withdrawal.

**Cost.** 0.5.0 cannot list an awaited device, so each roster that it applies ends every open link. Apply rosters with 0.6.0 once you invite.

**Tests.** Two stories of `JoinDeskStoriesTest`, and two of six seeds of `InvitationPropertyTest`, failed without the fix.
