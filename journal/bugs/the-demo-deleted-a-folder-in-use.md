# Ctrl-C in the app's demo could leave its folder behind

Status: fixed.

**Found** by one failure of `AppDemoTest` on a loaded machine: a tablet's folder was not empty after its files had been deleted.

**Cause,** by reading. The sandbox's hook closed the devices and deleted all, while the apps still ran and wrote there.

**Fix.** It closes the apps first. The race has no test of its own.
