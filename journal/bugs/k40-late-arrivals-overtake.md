# Under overload, late arrivals overtook older syncs

Status: fixed.

**Found by** the project's own overload run, and shown by the tester of open bugs: 150 devices with equal backlogs arrive within 8 s at three nodes that share a tenth
of one core. A device counts as overtaken if it ends 5 s after one that came 2 s later.

**Cause.** The record blamed "a line for each gateway". I logged each device's dials, hellos, admissions and requests, and found three causes:

1. **A sync's age was forgotten.** Starved gateways fall silent, so nearly every sync changes its link: 404 times in the first run. After its first reply a sync no longer told its wait, and
   asked to go first instead. That meant "a millisecond older than the present first". At an empty line it was as good as new, and those who moved in later went ahead. The very first
   arrivals ended last. Handshakes of up to 15 s were not counted either, since the hello was written before the link had opened.
2. **Swamped gateways let in dozens at once.** A node was slow only if it was slower than the others, and a backlog that was empty for an instant admitted 30. Those shared
   the replicas, outlasted their leases, and ended in any order.
3. **The lines moved at different speeds.** One gateway served devices that were seconds younger than another's first, on the same replicas. Sending devices on cannot keep up when each
   move is a handshake with a starved node.

**Fix.**

- Every hello is written once its link is open, and tells the sync's whole age. The node adds the time since its own part of the handshake. Only a subscriber that has been up to date still asks to go first.
- A node whose own replicas leave a request unanswered for 500 ms keeps two places, and doubles them each second afterwards.
- Until it has them all again, it starts no sync while another gateway that uses its replicas has one waiting that is 500 ms older.
- The oldest device would head any line, and so would be sent from one to the next. The gain that it is offered is now at most its time in this line.

**What I tried.** Each row adds to the last. These are single runs but where more figures are given, on a machine with a load of 40 to 150 on 32 cores, so the nodes got less than their tenth.

| Change | Overtaken, of 150 |
| --- | --- |
| None | 83, 96 |
| The age survives a broken link | 58 |
| It includes the handshake | 64 |
| Two places while swamped | 85 |
| Giving way to an older line | 67: in order, but for one burst of 35 when the verdict lapsed |
| Places return by doubling | 26, 1: they also doubled while the gateway gave way, untried |
| They double only while it does not | 0, 1, 1, 22, 7, 9 |
| The age includes the time that the hello waited to be read | 0, 0, 0, 0 |

After three good runs I took it for fixed. The log of a bad one then showed hellos that a node read 7 s after they were written.
My first guess, that one arrival time would do, was wrong: alone it changed little.

**Cost.** After one stall of its own replicas, a node that has a line needs 5 s to have all its places again, and meanwhile may wait for another gateway's line. I did not measure that in a
full-size surge. A sync that loses its gateway now waits behind older ones. The longest wait in the script was 29 to 45 s, against 45 and 46.

**Left.** The age is the device's own word, as "goes first" was. A node that is not swamped waits for no other line; there, sending on keeps the lines even.

**Tests.** `DiallingStoriesTest.aSyncTellsEachGatewayItsWholeAgeAndAsksForNoMore`, and the cases for a swamped node in `AdmissionTest`, `OtherLinesTest` and `ReplyTimesTest`. `LinkTest` dates a late hello.
I saw the story, the `LinkTest` case and two of `AdmissionTest` fail with their part of the fix taken out.
A tester's script showed the whole on real processes.
