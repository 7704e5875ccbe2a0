# The directory, the recovery key and the key lock

## The directory

A second administrator must know 40,000 devices by name, the host must not, and enrolling one must not
cost more as they grow. Options considered, of which only the last was built:

- A document for each device. Enrolments would count as unsaved changes, and an access-only sync would
  not bring them.
- A grant in a special space for each device. Every command would load all 40,000 first.
- Local rows for look-ups, shared before each sync as encrypted notes in a special space. Only a sync
  that brings notes reads them, and the ordinary rules undo a removed administrator's backdated ones.

Founding 7,000 spaces on one device, with fsync, took 7.3, 5.9, 5.3 and 4.5 s for each quarter in
turn. Opening and closing it with a keystore key took a median of 0.48 ms at 1,750 spaces and 0.40 ms
at 7,000. (A throw-away loop over the public API, on a busy 32-core AMD EPYC VM.) Enrolment's figures
are in [access.md](measurements/large-spaces.md).

## The recovery key is a device

A key that could only sign could appoint a new administrator, but not give it a space whose last
member was lost. So the recovery key is an ordinary member of every space that cannot be removed. Its
inbox lists the spaces, and recovery is an ordinary sync, with no protocol of its own. The price is one
more wrap in each epoch, and a file that can read everything.

`org create` prints only the public file, so the key starts on the founder's device, and `recovery
export` moves it off.

## Argon2id

Every command pays for the passphrase in a fresh JVM, and a simple one should take under a second.
BouncyCastle, five fresh processes each, on the same busy machine:

| Memory | Passes | Median, ms | Range |
| --: | --: | --: | --- |
| 19 MiB | 2 | 182 | 176 to 221 |
| **32 MiB** | **2** | **254** | 249 to 318 |
| 64 MiB | 3 | 620 | 528 to 679 |

The settings are stored in the key file, so they can be raised later.

## One process at a time

Sharing a store between processes would mean checking every cache at every transaction. We lock it
instead, and make the one long-lived command, `peer serve`, reopen it for each peer.
