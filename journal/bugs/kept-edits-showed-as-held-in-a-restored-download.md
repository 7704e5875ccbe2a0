# A restored tablet showed an edit without its past

Status: open, with no script.

At ecbfd3e65, the simulation's seed 350000011 gave "P2: tablet3 shows e134 without e21". The tablet had been restored in the middle of a download. For a while it showed a removed author's kept edits as held, with a warning, which the checker does not allow.

Later commits shifted the seed, and it passes. Nothing was fixed.
