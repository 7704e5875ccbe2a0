# dates-7: after a key rotation, members with the same items differ

Status: open. No fix has been tried.

Two testers of the dates that travel each found it. The account and the proposal are theirs, and the cause is from reading the code.

It breaks P3, and is a gap in the fix of [checks-2](bug-checks-2-members-differ-during-a-demotion.md), whose author had foreseen it. A late edit is dated, two founding nodes get new keys, and a member with the new map joins at sea. It shows the edit, with a warning, and its shipmate holds it. In the other tester's form, seals-6, the newcomer holds a revoked tablet's saved report.

**Cause.** A founding node's old key has no endorsement, so a device with the new map passes over what that key signed. [K53](bug-k53-rotated-keys-spoil-old-receipts.md) has the same root.

**To try.** Keep the founding keys in the map, or endorse them at the rotation.

**Script.** `known-bugs/run dates-7`
