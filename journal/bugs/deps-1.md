# deps-1: a full frame cut the links between nodes

**Found** by the outside tester of dependencies and limits. An enrolled device sent frames of exactly 1 MiB, and other devices' syncs took 15 s or failed.

**Cause.** The gateway adds the device's key and other fields. The frame was then too large to send, which ends the link that all devices share.

**Fix.** A gateway refuses a request within 16 KiB of the limit, of whatever kind. Clients pack frames to three quarters of it, so this costs nothing.
`SizeLimitsTest.aRequestThatFillsItsFrameIsRefusedAndNotPassedOn` failed before.
