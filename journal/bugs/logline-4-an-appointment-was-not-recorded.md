# logline-4: An appointment was not recorded

See [logline-3](logline-3-an-admins-word-was-not-recorded.md).
