# A fetched document called its saved photo `not_sent`

Status: fixed.

Found by an outside tester of attachments, at an office that had unfollowed the space. Fetching one document brings no headers, and a missing header was read as "its author has not sent it".

Such a file is now `unknown`, as is any absent one without receipts in a space that is behind. Fetching the headers would need replicas to index them by document, which they do not.

Cost: programs meet a fourth status. Once fetched, the file is `on_device` until a sync reads the space.

Test: `BreakingLinkTest.oneDocumentCanBeFetched`.
