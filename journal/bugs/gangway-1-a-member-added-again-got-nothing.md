# gangway-1: a member who was added again got nothing

Fixed. [gangway-2](gangway-2-a-removed-tablet-passed-on-nothing.md) has its finder, cause, fix and test.
