# thieves-6: two stolen admins' tablets lock their revoker out

Status: fixed. It was what remained of [K3](k3-backdated-removal-of-the-revoker.md), whose file has the cause and the fix.

Found by the tester of the new rules for thieves.
