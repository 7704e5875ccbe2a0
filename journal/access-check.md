# Trying the access fixes again

A second look at the fixes for lost devices, removals and demotions, without having written them. It
had two parts: the fault report's cases by hand, and a reading of every test that the fixes changed.

## By hand

Thirteen scripts drove the command line against three server processes on loopback. "Old" is 96df573.

| Case | Also tried | Outcome |
| --- | --- | --- |
| A revoked administrator strikes back | A node down at the revocation, then another; all restarted; a wiped node; courier, file and peer; an uninformed shipmate; a device of its enrolling | Shut out. What the shipmate brought was held. |
| The same, with `space remove` by an uninformed shipmate | | The only administrator and a new hire are out until the recovery key syncs and adds her again. The threat model says so. |
| A removal at sea, by someone since revoked or demoted | Carried by a shipmate, or by nobody; a revocation in its place; the tablet's file | Two faults, below |
| A roster run again | By an administrator who had not synced; with a revoked device in it | One fault, below |
| The founder's tablet | A founder made by the old version; two administrators who revoke each other | Right |
| An impostor's space, and its invite | Before and after the real one; by file and by peer | Right |
| A revoker without the space | Freed; founded in ignorance; the revocation sent only by file; `--erase --force` | Right |
| A withheld removal | A restored cluster stood in for the host | The file carried it, and the writer reported the host |
| A removal whose upload breaks off | A quota stood in for the lost link; an access-only sync | The acked edit stayed |
| A demotion without a sync | By roster and by file, with a node down; an old tablet | The acked edit stayed |
| A transfer with unsent work | By peer; a second administrator admits; an old tablet | Right, but for the open fault below |
| Passphrases, an old `key` file, folder modes, invisible characters | | Right |

## What was wrong

| Fault | How it showed | Now |
| --- | --- | --- |
| Suspending whoever had demoted a device gave that device its old role back, if the demotion was still open | A loosened test, below | The device is suspended too |
| A suspended tablet's edit took effect by file, and confirming the removal then kept it | By hand. Servers and peer sync refused it. | Files refuse it too |
| A revoked administrator's removal at sea never arrives unless a shipmate carries it. The stolen tablet read new documents, and nobody was told. | By hand. The test of this case has a shipmate, and a removal where the report has a revocation. | Her device names each such decision. Servers still take nothing from her, since she may be the thief. |
| One revoked device made a roster fail whole | By hand | Its rows are skipped |
| A removed device said for good that its work was held, even once admitted | By hand | It says that it will not hear |

## The changed tests

Most changes follow a new signature or a behaviour that was changed on purpose, and many are stricter.
Three were not.

`RightsPropertyTest` used to demand that a removed thief's backdating changes no role. Suspensions
made that false, and it was cut down to "adds no member". We first restored it as "every role that is
left is unchanged", expecting a pass. Seed 10 failed with a writer who became an admin. A role may
also fall, so it now demands that none rises. That passes 1,500 seeds.

For the fix we could have capped the role at the suspended grant's. But a role must rest on one live
grant, which records cite as their authority. Suspending the device reuses the notice and the remedy.

The test that bulk comes from other replicas when the gateway's own is 10 s late was deleted with the
change to streams. Its twin's delay fell from 50 to 40 ms. Put back, it fails: if every gateway's own
answer is that late, the sync runs out of its 20 s. With only the first gateway late, it completes.
We did not mend this.

The simulation makes each attachment follow a marked edit, which keeps out a case like the one below.
With that taken back, seeds 1 to 2,000 still passed, so the sweep seldom reaches it either way.

## Still open

An admitted edit can be covered with no conflict:

1. An inspector writes `{"findings":["CRACKED"]}` at sea. A shipmate gets it by peer sync, and attaches a photo.
2. The office removes the inspector. The shipmate syncs, and sees `{}` with a warning of held work.
3. The shipmate saves `{"findings":["rust"]}`, and the office admits the held edit.

All then show only "rust". The save follows the photo, which follows the held edit, so by the merge's
rules it saw that edit. It stays in the history.

Two ideas, neither built. An edit could leave out heads that follow held changes, but that works only
while those heads changed no value. Or the admission could write the covered values again at their old
version, which makes an ordinary conflict. It would know a blind edit by its epoch, which follows the removal.
[covered-work.md](covered-work.md) has what was done about it later.

Also open: an old tablet that is revoked never reads its order to erase. And in a space with a
suspension, an old tablet says "is this build old?" and then "sync again later".
