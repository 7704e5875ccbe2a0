# Where the recovery key starts, and what an invite may change

## The recovery key

From the fault report: after the README's set-up, the founder's tablet still had the recovery key, so
revoking it closed nothing. Exporting was a step that the README never took. The set-up had to stay as
short, and work as typed. These options were argued, and the last was built.

| Option | Why not |
| --- | --- |
| Show a code to write down | It rests nowhere, but scrolls away in a pasted script, or lands in a log. It cannot be made again. |
| A required flag | The set-up would no longer work as typed. |
| A plain file | Left where it was written, it gives the thief of a *locked* machine everything, which is worse than before. |
| **A file outside the folder, locked with the passphrase** | An unlocked device no longer yields the key, and a forgotten file is as safe as the store was. |

The cost is that recovery needs that passphrase. A keystore's key would be lost with the tablet, so it
does not lock the file. The file is fsynced before the organization is stored.

The library's older call has no file to write to. Keeping the key only in memory would lose it for good
in a program that exports it in a later run, so that call still stores it, and the device says so.

A revoker cannot know whether the founder still had the key. We considered a note in the directory that
says "exported", but a thief would publish that very note by exporting. So revoking the founder always
says what may be left open.

### The passphrase was the wrong lock

A study that the project was given showed the flaw (plumb-4): the file lies beside the folder, and whoever has that machine and its passphrase reads on after the revocation. Our reminders fixed nothing.

| Option | Verdict |
| --- | --- |
| Require `--recovery FILE` and a second passphrase | The set-up would not work as typed, and people would use the same words. |
| **Lock the file with a generated code, shown once** | Chosen. It has the faults of the first row above: it can scroll away, or land in a log. But a log alone opens nothing. |
| Take the code from the environment when founding | Easy for scripts, but it would then rest on the same machine. |
| Keep the library's call, and let it hand out the code on request | An old program would still compile, and lose its recovery key in silence. So the call takes the code, and the one with no file is gone. |

The code locks the file as a passphrase would, so 0.5.0 can open it. Older files keep their weak lock, since the key cannot be replaced.

## Invites

The fingerprint covered only the organization, which a revoked administrator's invite shares with an
honest one. It now covers the signed digest, so it differs for each device.

A second invite used to renew the cluster's map. Taking it only if the pinned map vouches for it, as with
a gateway's, would still let its author choose the version, the seeds and the placement, which no operator
signs. Gateways keep the map fresh anyway, so a device that has a map takes none from an invite.

## Rosters

Never lowering a role without a flag would have ignored a row that someone edited on purpose. The history
of grants tells the two apart with no stored state: a stale row names a role that the device has had, and
an edited one mostly does not. Of 51 ways of saving a small roster, none was misread. Pasted non-breaking
spaces and colour codes were printed back unseen, and are now spelled out.
