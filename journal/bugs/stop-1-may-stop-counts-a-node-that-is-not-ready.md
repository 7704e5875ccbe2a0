# stop-1: `may-stop` counted a node that was not ready

Status: fixed.

**How it showed.** A node that had missed a large upload came back, and `cluster may-stop` let a second one stop while the first one's `/readyz` still failed.
A study of 0.3.0 measured syncs of 45 s on other ships then.

**Cause.** A resumed replica votes at once, and fetches what it missed meanwhile. The survey carried only the vote. Answers stayed right, but each read of a missed space waited for the fetch.

**Fix.** A node's condition carries what `/readyz` says. A node that is not ready counts toward no quorum in `may-stop`, and status calls it `catching up`.

**Weighed.** A flag for each partition would spare a few more nodes in a large cluster. It would also let `may-stop` and `/readyz` disagree again, so the flag is the node's.

**The same mistake in `cluster wait`.** It said "settled" while a restarted voter had yet to rejoin, so the next stop could leave too few to decide. It now also waits for every voter that runs.

**Test.** `ClusterStatusTest`.
