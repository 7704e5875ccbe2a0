# servers-10: a node whose disk hangs was never replaced

Status: fixed.

**Found by** the tester of servers; the steps and the cause are from that report. Its partitions moved, and the command then waited for ever at "0 left".

**Cause.** A node that answers is retired only once it has dropped its copies, and this one could not.

**Fix.** One that reports itself stuck counts as a silent one does: it is retired, and its disk stays as it is. Status and the command's progress name any node that is still handing over.

**Test.** `ControllerTest.aNodeWhoseDiskHangsIsRetiredThoughItCannotDropItsCopies`. I saw it fail without the fix.
