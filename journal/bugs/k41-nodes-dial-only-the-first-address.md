# K41: nodes dialled only the first address of a name

Status: fixed.

The manual listed it as a limit, and the tester of the known bugs wrote the script. If each node's name had two addresses and the first was dead, devices got
through but the nodes never reached each other.

## The cause and the fix

A node's link looked up one address. It now gets all, in the order that devices use, and `Connecting` starts on the next when one has failed or has taken 250 ms. Trying them
one after another would not do: a silent address takes 5 s to fail, and a node hangs up on a silent peer after 3 s.

A node keeps the first address that accepts the connection, where a device waits for the handshake. So a first address at which some other program listens still hides the second.

## What it cost

Nothing for a name with one address.

## Tests

`ConnectingTest`. The class is new, so only the script shows the bug before the fix.
