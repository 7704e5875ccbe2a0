# The whole fleet's return, at full size

**The question.** A bound on the syncs under way shortened the return on four servers of one core. One machine cannot hold 40,000 real devices and their 80,000 links.
So we ask 12 servers of four cores, and 60 machines of devices: does `port-return.json` now end, and how long do live edits wait?
