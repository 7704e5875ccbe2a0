# ledger-27 and fence-3: sound voters could decide nothing

Status: fixed.

**Found by** the tester of the project's own record (ledger-27) and the tester of the servers' core (fence-3). Each wrote its script.

**How they showed.** In ledger-27 a voter died, and another's process restarted. In fence-3 a fenced node answered for a second, got its seat back, and fell silent again.
Either way the dead node was not fenced, and a reboot a minute later stopped the cluster.

**Cause.** A voter could become sure only by hearing from both others. It had to do so after every restart and after every change of voters, though nothing had happened to its disk.

**Fix.** One rule: a voter keeps its turn if its disk is proved to have lost nothing since it was sure.

- The node's mark in shared memory now covers `consensus/` too (`ChamberMark`): a digest of the pledge, and the end of Ratis's log, noted before any message or decision leaves. A deleted or older folder fails that proof.
- A charter that names new voters lists the turns of the sitting that proposed it. A voter carries its turn into the new set only if it is listed. Every new voter records those turns first, so any successor claims a higher one.

**Weighed.**

| Idea | Why not |
| --- | --- |
| Trust `consensus/` whenever the store resumes | Operators may delete that folder. |
| Let a proved voter claim a new turn from one other | A successor on another machine may have voted meanwhile. Under its old turn it is only a paused process, for which the protocol already allows. |
| Let any sure voter stay sure in the next set | A voter on an old disk can become sure in the old set after its predecessor voted in the new. |
| Seat a node only after 20 s | It only moves the window. |

**Tests.** `VoterTest` has a story for each, and a second storm in which voters resume and may be only two. 8,000 seeds of each storm passed.
`LostVotersTest` restarts a real voter in the middle of a sitting, with and without its log.

**Cost.** 40 bytes of shared memory, and a list of turns in the charter.
