# The quota shut an honest tablet out on its third voyage

Status: fixed.

The quota was a total for life, and fell on whoever uploaded. A crew of 8 takes 6 GB of photos a voyage, and the first tablet in port carries them all.
A study of 0.3.0 saw it pass 16 GiB on the third voyage. Its own photos alone would have taken 23.

That study's trial divides the bytes and the quota by 250, and runs 25 voyages in a minute. It does not scale time.

| Option | Result |
| --- | --- |
| A larger total, or one pooled over a space's members | On paper: it only moves the day. A fleet-wide space would give one device 40,000 quotas. |
| Forgive what shipmates have fetched, or have matched with uploads of their own | On paper: it needs no clock, but two stolen tablets could forgive each other without end. |
| Make carried work free | On paper: an abuser would have its shipmates upload for it. |
| Refuse a bundle whose author is over its quota | On paper: an abuser's bundle would hold up the honest carrier's work that builds on it. |
| A bucket that drains in 30 days, with carried photos passing to their author | Built first. The trial stopped at voyage 22, and passed with a month scaled to 20 s. But a full tablet regained only 24 MB an hour, so a voyage's photos would hold up its text for 31 hours. |
| **The same, with a rate of its own, 16 GiB a day, and a sync that waits** | Chosen. The trial passes as written. |

The first design is the commit "Let the quota drain, and charge carried photos to their author".

**What the trial shows.** Voyages 20 to 23 took 0.2 s each. The last two were slowed, to 8 and 15 s, and sent 4 and 5 MB more than their 24, since what is refused is
sent again. The trial scales the burst but not the rate, and allows seconds where life allows a month, so it says little about years.
`replica.QuotaTest` runs ten years at full size on a simulated clock.

**The price.** One device could add 16 GiB to a partition for good. It can now add that much each day, until it is revoked or the operator lowers the rate.
That is 0.6% of the 3 TB a day that the study projects for the fleet's disks, for each copy and each partition that the device can write to.
So the node now logs such a device, and an alert fires.

**Passing on.** When a bundle is stored, what its uploader paid for its parts moves to the author, as far as the author has room. No charge vanishes,
so any group of devices is bound by the sum of its quotas. A part's row goes on naming the carrier. A second bundle that names the same part can therefore move
more of the carrier's count to that bundle's author. That keeps the sum, and spares a write for each part.

**The clock** is the wall clock, since the quota should come back while a node is down. Running time, as the scrub keeps it, would need a write on a timer
in every partition. A jump ahead gives at most one quota, and after a jump back the count goes on from the new time.

**The totals of 0.3.0** have no date, and are not read. Every device starts with an empty bucket.

## The trial of 25 voyages was marginal

That trial divides the quota by 250, leaves the daily rate alone, and makes its voyages back to back. So each author adds 75 MB against a quota of 69, and the rest must come back while it runs.
It passed on a busy machine. At 4e617059, on a quieter one, it failed twice. In the run that we read, the first 24 voyages took 46 s, and the last sync was slowed past the trial's limit of 20 s. The next sync was up to date.

All eight authors reach their quota together, so the carrier pays for the whole crew at one device's rate.
That sync also sent 39 MB for 24, since refused parts go again.

The cause is that parts arrive before their header, so a replica did not know whose they were. The carrier needed room for each photo in transit, and kept the charge if the author had none.

| Change | Gain by itself, in `QuotaStoriesTest` |
| --- | --- |
| A `Put` shows the signed headers of the parts that it carries. Once the carrier has used half its quota, such a part is charged to its author, or waits for that quota. | A carrier at its own quota saves a shipmate's 1.8 MB in 1.2 s, against 9.0 s. |
| After a refusal for a quota, the next round's window starts at one 64 KiB frame, and is an eighth of what has been answered. | 20 MB against a quota of 2 MB take 26.7 MB, against 54.1. The first refusal still costs up to two windows. |

With both the trial passes. Its 25th voyage took 8.9 s and sent 29.6 MB. The bound is now one photo's 15 s, plus a retry of up to 4.5 s, however fast the machine is.

On paper only:

- Charging the author for every part would replace passing on, but would cost each replica a signature check for every carried frame. Below half its quota a carrier pays as before, and no header is read.
- Falling back on the carrier when the author has no room would let the crew's photos take the room that the carrier's own photo needs, which doubles the wait.
- A device need not skip to another author's photo after a refusal. While it waits for the first author, the others' quotas come back too.
