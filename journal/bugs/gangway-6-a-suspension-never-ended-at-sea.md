# gangway-6: a suspension never ended at sea

Fixed. [gangway-2](gangway-2-a-removed-tablet-passed-on-nothing.md) has its finder, cause, fix and test.
