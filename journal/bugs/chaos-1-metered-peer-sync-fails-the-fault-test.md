# chaos-1: `chaos --extras` reports a metered tablet's peer sync as a violation

Status: fixed, in the load. A second reader then [made it stricter](../stricter-checks.md#a-second-pass).

`./blindrelay chaos --extras --moves --nodes 5 --faults 24` at 51a35b21, one run, ended with three violations of PROGRESS and none of any other check. In each, the metered tablet dialled a
shipmate, which left out a bundle whose attachment that tablet lacks.

Since the fix for TABLETS-10 such a sync fails and says so; before, it succeeded in silence. The load counts every failed peer sync as a violation, so the load was wrong, and could have failed CI now and then.

It now excuses that one message, for the metered tablet alone, and only if that tablet really lacks an attachment of the very bundle that is named. The message gives only the first problem, so a second
one in the same sync would go unseen.
