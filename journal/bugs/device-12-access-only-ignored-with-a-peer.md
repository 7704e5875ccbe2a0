# device-12: `--access-only` had no effect with a shipmate

Status: fixed.

Found by the tester of device fixes. `PeerSync` never read the option, so it took documents and still reported `access_only`. It now stops after the access records. The shipmate
still takes this device's work, as the cluster does.

Test: `AccessOnlyTest`, which I saw fail first.
