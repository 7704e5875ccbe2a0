# gangway-5: a removed tablet kept a shipmate's work

Fixed. [gangway-2](gangway-2-a-removed-tablet-passed-on-nothing.md) has its finder, cause, fix and test.
