# field-4: a node that could not work said something else

Status: fixed.

**A full disk was called another protocol.** A node that could not write the map stopped its membership loop, and left its callers' links unanswered until it closed them. A link that closes so is how another protocol looks.
It now answers each with the reason, which `cluster status` prints. `OutagesTest.aNodeThatCannotWriteTheMapIsNotSaidToNeedAnUpgrade` covers it.
The first fix failed one run in six. It kept the reason beside the run, where a run that failed as it started had it wiped, and a link that came just then was not told. The reason now belongs to the run's links, later ones too.

**A node that served nobody was ready.** `/readyz` asked only the replicas, which vote while the gateway awaits an administrator or is cut off. It now also asks whether the revocation list is current, which is what admits a device. The alert `NodeServesNobody` watches the same.
