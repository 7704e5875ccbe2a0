# rudder-5: a removed tablet called held edits saved

Status: fixed, once the nodes are upgraded. 0.5.0 has it.

**Found** by a tester. An online tablet heard of its removal after 55 s, and meanwhile called each edit saved, though it arrived held.

**Cause.** A replica pushes only to those who may read, so the removal itself was the first item that it kept back. And a former member gets receipts like anyone, so that its work is kept.

| Option | Verdict |
| --- | --- |
| **Push the removal's id to its target** | Built. The tablet hears within a second, on 0.5.0 too. But a push may be lost, and a sync that is called once sends before it has read. |
| **Name the removal in the receipt, and count no such receipt until the record is here** | Built. A saved removal is on two of three replicas, so every quorum of receipts has one that names it. No ack can come before the news. It costs the removed device one round, and members nothing. |
| Use the receipt's signed context, which lists the newest records | Not built. It needs no new field, but every grant would then cost every writer a round. |
| Send the records with the receipt | Not built. The upload would need an intake of its own, with sheets of keys and all that follows a download. |

A receipt is passed over only while the device takes itself for a member. One that has left reads no more, so a later removal that it never saw would stop its acks for good.

`RemovedOnlineStoriesTest` loses every push, and demands that no ack precede the news. All its 13 cases failed before.

**By courier (deadeye-3).** The next tester found the same wrong "saved" in a courier's receipts, also after a demotion, or a removal and a new grant. The field was in the file, and nothing read it; an existing test even demanded that the change count.
A receipt now names the newest record that ended any role of its uploader, and both ways of counting receipts ask one function.

**Left.** A removal that is saved *after* the ack can still hold an edit, if its author had not seen that edit. That is what a removal at sea means. A shipmate who carries a removed device's work calls it saved until the same sync has read of the removal.
