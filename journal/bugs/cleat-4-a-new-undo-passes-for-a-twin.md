# cleat-4: A new undo passes for a twin

**Found by** the tester of the fixes on devices. It is open, with no fix tried.

**How it showed.** A tablet undid and redid an increment, was restored, and undid it again. After a sync the increment was back, with no conflict. 0.4.0 had one.

**Cause,** by that tester's reading. `Twins.writeOfNewest` knows a correction by its author, amount and subject alone.
