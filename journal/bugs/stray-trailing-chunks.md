# An erased photo's chunks stayed on a tablet

**Status:** fixed.

A stream may bring attachments' parts behind its items, and the device stored whatever part came. A gateway dropped the frame with a photo's index, and passed on its chunks.
The report was erased before the tablet asked again. An erasure finds chunks through their index, so they stayed for good.

Seed 350,000,021 of the simulation found it, once joining had changed what that seed does. A trailing part is now stored only if an item or a part before it has named it.
One that is passed over is asked for later, like any other.
