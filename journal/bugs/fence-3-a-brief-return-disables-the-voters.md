# fence-3: a fenced node's brief return disabled the two sound voters

Status: fixed. It has one cause with [ledger-27](ledger-27-no-fence-after-a-voters-restart.md).
