# checks-1: up to date with a founding record that is not saved

Status: open. No fix has been tried, and it has no test.

Found by the simulation at seed 100000328, while its checks were being [made stricter](stricter-checks.md). A tablet had stored a space's founding record but not yet its own grant, and the host was rolled back to before both.
The tablet was up to date, and did not call that one record saved. It had no work there, and no grant to upload under.

That seed passed when I ran it at 6d57f593; seeds change their histories with the code. The next step is a scripted story of those steps.
