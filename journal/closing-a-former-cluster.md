# Closing a former cluster

## The problem

A move had no moment at which the former host stopped. Testers showed an honest one that had the notice saying "saved", and taking a revoked administrator's order to wipe a tablet.
With no such moment, nobody could ever say that the new cluster had all.

## The rule

A cluster whose revocation list says that the organization has left it is closed. It needs no stored state of its own: a later notice that leads back opens it again.
The list's lease already keeps a node from serving without an acked entry, so the ack of the notice is the close.

| Where | What |
| --- | --- |
| Gateway | Open sessions end. New ones are `ClosedSession`s, which show the notices to any enrolled device, revoked or not, and need no lease for that. |
| Replica | It refuses what was already on its way, so that a mirror can rely on one replica's word, with no clock. |
| List | It takes only the recovery key's entries from devices. Its replies are marked as unsure, so no device counts a revocation as saved there. |

## Options

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How does a device hear? | A bare refusal; the notice as the proof in an `UNAUTHENTICATED` refusal; an optional field | The field. A tester had tried the first, and it hid the notice. The second holds one entry, while a notice counts only with all before it, and 0.6.0 would call the device not enrolled. |
| Who tells a host that was down? | Every device that has heard; every administrator; the signer | The signer. Otherwise a fleet would dial a dead host for ever, and each device would need a way to give up. |
| How long does it try? | A time limit; until told | Until `--former-is-gone`. No limit is right for an outage of unknown length. |

## A wrong guess

I took it that every sync begins by comparing lists, so that the reply to that would reach every device of 0.6.0. A story with the new field stripped failed at once: a sync with work to send uploads first, and was refused for ever.
Such a device does search for its cluster once every node has sent it on. So a closed node answers that search with its notices, unless the asker says that it reads them in refusals.
The price is that a node, a mirror or an operator's command of 0.6.0 gets no map from a closed node without a hello.
