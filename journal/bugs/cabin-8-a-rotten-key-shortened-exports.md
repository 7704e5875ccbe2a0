# cabin-8: a rotten key shortened lists and exports

Status: fixed.

Found by the tester of the newest device fixes. The catalog noticed the damage, and was deleted and made again through a tree that was out of order, so old and new rows mixed.
[cabin-7](cabin-7-a-rotten-key-hid-its-neighbours.md) has the fix and the test.
