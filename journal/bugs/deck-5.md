# A No showed no finding while the inspector kept tapping

**Found** by a tester, who used the app in a browser.

**How it showed.** With a tap each second no finding appeared for 10 s. *Next unanswered* straight after a No skipped the empty finding.

**Cause.** Every change put off the check of the form, which is right for typing only. And the button moved on from the present question, whatever that had come to lack.

**Fix.** A choice is checked as soon as it is stored. The button waits for that, and stays with a question that has opened more.

**Test.** `NothingVanishesPageTest.nextUnansweredStraightAfterANoLeadsToItsFinding` failed without the fix.

**Cost.** One check for each tap on a choice, one at a time.
