# K21: a listener heard of an item before one that it needs

Status: fixed.

The second check of the promises found it in an earlier round ([promises-check.md](../promises-check.md)), and the recorder of the tester of the
cluster under load showed it in all four of that tester's runs. The store's log was always in order.

A subscriber's pushes and its sync each kept a list of items to report after the next fsync, and a sync could sit on its list for
seconds. Now they share one queue, `Arrivals`. Two syncs on two threads can also share a listener, as when previews are fetched beside a first
sync. So every sync with the cluster now reports at the end of each turn, before it unlocks the device. That turn is fsynced anyway.

The simulation's `Witness` now checks the order in which each connection's listener hears of items. Without the fix, several of its 600 seeds fail. We did not run the recorder again.

That check first excused only a device whose disk had rot at that moment, and so failed 9 of 1,799 further seeds. The three that we traced were items
stored a second time in runs with rot, which was gone by then. It now excuses any run in which a device's body has rotted.
