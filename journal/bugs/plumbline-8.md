# plumbline-8: a restart during a stop outlasts the notary's return

Status: fixed.

**Found** by a tester, with `plumbline-8-a-restart-during-a-stop-outlasts-the-notarys-return.py`. Of three nodes and a drained fourth, two die. One of the rest restarts its process after 45 s. When the fourth returns, neither votes.

**Cause.** The timer of [plumbline-4](plumbline-4.md) had made both give up their marks, and the proof that they then asked for lived only in memory.

**Fix.** They keep their marks. See [only a fact ends a lineage](../only-facts-end-a-lineage.md).

**Test.** As for plumbline-4.

**Cost.** As for plumbline-4. A process that restarts after a reboot, while its proof is still late, still loses that proof, and needs its peers or a vouch.
