# cleat-5: An increment by 0 respells a number

**Found by** the tester of the fixes on devices. It is open, with no fix tried.

A signed 12.50 becomes 12.5, which amends the report, and the undo is refused because nothing changed. The cause is not traced.
