# thieves-6: two stolen admins' tablets lock their revoker out

Status: open. It is what remains of [K3](bug-k3-backdated-removal-of-the-revoker.md), whose file has the cause.

Found by the tester of the new rules for thieves. `known-bugs/run K3` shows it.
