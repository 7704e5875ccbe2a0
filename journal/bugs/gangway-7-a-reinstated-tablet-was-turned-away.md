# gangway-7: a reinstated tablet was turned away

Fixed. [gangway-2](gangway-2-a-removed-tablet-passed-on-nothing.md) has its finder, cause, fix and test.
