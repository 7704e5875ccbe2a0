# servers-8: a store behind a link voted after losing its index

Status: fixed. It has the same cause, fix and test as [servers-6](servers-6-fresh-or-linked-disk.md).
