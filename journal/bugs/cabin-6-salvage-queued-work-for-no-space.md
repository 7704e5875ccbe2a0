# cabin-6: salvage queued work for a space that does not exist

Status: fixed.

Found by the tester of the newest device fixes. A bit flipped in the key of an outbox row. Salvage queued an entry for the true key and one for the rotten key, and no sync completed again.
With [cabin-7](cabin-7-a-rotten-key-hid-its-neighbours.md)'s fix, the rotten key is gone before salvage reads any row. That file names the test.
