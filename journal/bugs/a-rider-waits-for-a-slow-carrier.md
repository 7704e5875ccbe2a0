# A rider's sync ran out of time on a slow carrier's photos

Status: open, with no script.

At 48250a058, the simulation's seed 1300000001 ended with "tablet1 cannot sync". That tablet had a node 10 ms away. It boarded a carrier 200 ms away, and took 65 KB of photos from it every 0.4 s until its time was up. Seed 1000000350 had looked alike.

Why it did not use its own link was not traced, and nothing was fixed.
