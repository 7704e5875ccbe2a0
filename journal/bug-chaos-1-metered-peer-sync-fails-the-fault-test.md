# chaos-1: `chaos --extras` reports a metered tablet's peer sync as a violation

Status: open.

`./blindrelay chaos --extras --moves --nodes 5 --faults 24` at 51a35b21, one run, ended with three violations of PROGRESS and none of any other check. In each, the metered tablet dialled a
shipmate, which left out a bundle whose attachment that tablet lacks.

Since the fix for TABLETS-10 such a sync fails and says so; before, it succeeded in silence. The load counts every failed peer sync as a violation, so the load is probably what is wrong. It has
not been changed: a replacement must excuse only that one message, only when the dialler really lacks that attachment, and be checked by someone who did not write it.
