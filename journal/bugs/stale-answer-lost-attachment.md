# A false warning that the host had lost an attachment

**Status:** fixed.

A tablet had a photo's header from a shipmate. Its round asked a quorum, which did not have the photo yet, and then spent seconds uploading. Meanwhile a read on the second link
saw the photo saved. The round then judged by its own, older answers: saved once, and not listed, so lost.

Seed 100,000,039 of the simulation found it. A round now calls lost only what was saved before it asked.
