# TABLETS-4: a metered tablet showed "saved" for work on one server

Status: fixed.

The tester of tablets found it. It is the same bug as [record-5](record-5-one-copy-called-saved.md), which has the cause, the fix and the tests.
