# Two of the simulation's checks were looser than the promises

Status: partly fixed. One allowance for a replaced process's disk stays.

The tester of known bugs listed the checks that had been loosened after a failing run.

- **Edits that show only in a conflict.** In a space that had had any removal, every edit counted as shown if a conflict offered it. So an ordinary edit that
  was wrongly pushed into a conflict passed. Now only an edit that may have been held, or whose author saw such an edit, may show that way. `EditsTest` has the
  case that used to pass.
- **A removed device with a damaged copy.** It could be up to date with an edit that its listener never heard acked, if two replicas had ever fsynced it. It must
  now also have had the receipts, as the device's own record shows.

The seeds of `SimulationTest` pass with both.

After a rollback of the whole cluster, "some server has it" still counts the disk of a process that has been replaced. Such a process answers with the node's key,
so a device cannot tell it from its successor. The calm still demands three copies.

In a sweep of 1,799 further seeds, one failed for a reason that we did not find: an administrator and its clone had both removed a device, its edits were
admitted and offered as covered work, and after a later sync they were neither shown nor offered. That check is an old one, and is unchanged.
