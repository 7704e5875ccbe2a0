# Timings

A simple command takes 0.5 to 1 s, whatever the store's size. Nearly all of that is starting the JVM and
stretching the passphrase. An everyday library call takes a few milliseconds.

| What takes longer | Grows with | In the large store |
| --- | --- | --- |
| The first list, query or feed after a download; a space's first index | The documents that are new, or all | 8 s, once, with its progress shown |
| Each further index | The documents | 4 s |
| `export`; a first sync; `device salvage` | The store | 3 to 8 s |
| `device passphrase`, `changeUnlock` | The store | Not run there; [4.6 s for 511 MB](../changing-the-passphrase.md) |
| A whole history, past versions, signed exports, and undoing an edit from before the latest snapshot | That document's changes | 0.3 to 1.2 s in a warm process, 2 to 3.5 s as a command |
| `space remove`, `org revoke` | The space | Under 3 s |
| A status, and the first query after a write | The unacked bundles | About 5 ms for each 1,000 |

## Method

```sh
timing/run 1000 small 21100      # changes, a new folder, and the base port of its three servers
timing/run 1000000 large 21300   # about five minutes
```

Nine tenths of the changes make reports of ten changes each: 90 in the *small* store, and 90,000 in the
*large*. The rest are the keystrokes of one *long* document: 100, or 100,000. Everything timed has fsync on.

Each cell has the wall time, and **the CPU time in brackets**. Each store was run once, at commit
7c55776, on six cores of an AMD EPYC VM with Java 17. **Other work shared them** (load 10 to 17 on 32
cores), so wall times are rough. No tablet was measured.

A command's CPU exceeds its wall time because the JVM compiles on other cores. Confined to one core,
`doc get` took 1.2 s.

## Commands

In seconds, from the launcher's start to its exit. A command that can be repeated shows the middle run of
three. Servers' CPU is not counted. `cluster up (again)` and `cluster wait` include the 4 s for which a
restarted node does not vote unless it can [resume](../../docs/internals/restarts.md#resuming).

| On one document | Small, a report | Large, a report | Large, the long one |
| --- | --: | --: | --: |
| `doc get` | 0.68 (1.48) | 0.62 (1.38) | 0.68 (1.67) |
| `doc status` | 0.65 (1.39) | 0.58 (1.33) | 0.64 (1.46) |
| `doc conflicts` | 0.72 (1.49) | 0.69 (1.47) | 0.65 (1.45) |
| `doc snapshots` | 0.65 (1.30) | 0.49 (1.13) | 0.52 (1.16) |
| `doc history` | 0.87 (1.58) | 0.69 (1.53) | 1.90 (4.2) |
| `doc export` | 0.70 (1.46) | 0.74 (1.70) | 1.95 (3.4) |
| `doc verify` | 0.56 (1.00) | 0.41 (1.02) | 3.3 (6.8) |
| `doc put` | 0.97 (1.56) | 0.57 (1.35) | 0.76 (1.71) |
| `doc edit` | 0.81 (1.39) | 0.56 (1.40) | 0.75 (1.64) |
| `doc undo` | 0.73 (1.54) | 0.65 (1.37) | 0.93 (1.95) |
| `doc redo` | 0.62 (1.41) | 0.66 (1.46) | 0.81 (1.86) |
| `doc delete` | 0.56 (1.23) | 0.51 (1.26) | 0.68 (1.55) |
| `doc restore` | 0.61 (1.39) | 0.67 (1.46) | 0.69 (1.58) |
| `doc attach` | 0.83 (1.69) | 0.70 (1.53) | 0.73 (1.70) |
| `doc attachment` | 0.73 (1.63) | 0.69 (1.53) | 0.70 (1.55) |
| `doc attachments` | 0.68 (1.50) | 0.65 (1.45) | 0.63 (1.41) |

| Command | Small | Large |
| --- | --: | --: |
| `org create` | 0.58 (1.25) | 0.71 (1.30) |
| `cluster up` (new) | 2.33 (1.96) | 2.13 (1.79) |
| `org connect` | 0.59 (1.28) | 0.60 (1.23) |
| `sync` (uploads all) | 0.86 (1.91) | 5.3 (8.0) |
| `sync` (downloads all) | 0.81 (1.81) | 3.7 (8.0) |
| `doc get` (long, after that) | 0.90 (1.57) | 0.78 (1.59) |
| `doc list` (first) | 1.00 (1.86) | 7.7 (20.4) |
| `index add` | 0.81 (2.01) | 7.7 (20.2) |
| `index add --text` | 0.71 (1.63) | 4.2 (9.2) |
| `--help` | 0.58 (1.31) | 0.47 (1.06) |
| `completion` | 0.76 (1.70) | 0.61 (1.56) |
| `status` | 0.48 (1.02) | 0.51 (1.09) |
| `org show` | 0.48 (1.09) | 0.52 (1.09) |
| `space list` | 0.57 (1.18) | 0.51 (1.10) |
| `space members` | 0.62 (1.30) | 0.54 (1.17) |
| `space held` | 0.61 (1.24) | 0.48 (1.11) |
| `doc list` | 0.65 (1.36) | 0.81 (1.87) |
| `index list` | 0.63 (1.32) | 0.58 (1.26) |
| `feed` | 0.54 (1.23) | 0.63 (1.30) |
| `query` | 0.68 (1.53) | 0.79 (1.73) |
| `query --where` | 0.60 (1.34) | 0.68 (1.62) |
| `query --count-by` | 0.62 (1.31) | 0.71 (1.55) |
| `search` | 0.67 (1.44) | 0.71 (1.62) |
| `export` | 0.90 (1.82) | 7.6 (15.5) |
| `import` (one line) | 0.69 (1.44) | 0.50 (1.07) |
| `file write` | 0.95 (2.02) | 0.80 (1.69) |
| `file read` | 1.10 (2.17) | 0.95 (1.81) |
| `file deliver` | 0.90 (2.03) | 0.77 (1.82) |
| `sync` (a few edits) | 0.81 (1.72) | 0.69 (1.60) |
| `sync` (nothing new) | 0.75 (1.64) | 0.64 (1.53) |
| `device request` | 0.59 (1.23) | 0.49 (1.14) |
| `device enroll` | 0.56 (1.24) | 0.59 (1.26) |
| `device join` | 0.62 (1.31) | 0.61 (1.28) |
| `space add` | 0.64 (1.33) | 0.54 (1.20) |
| `sync --access-only` | 0.78 (1.83) | 0.67 (1.54) |
| `doc get --fetch` (long) | 0.90 (2.14) | 1.02 (2.22) |
| `device list` | 0.57 (1.19) | 0.52 (1.12) |
| `device salvage` | 0.57 (1.25) | 3.3 (4.8) |
| `space create` | 0.70 (1.42) | 0.70 (1.50) |
| `space remove` | 1.01 (2.11) | 2.88 (6.1) |
| `org promote` | 0.56 (1.26) | 0.74 (1.60) |
| `org revoke` | 0.76 (1.79) | 2.75 (7.2) |
| `recovery use` | 0.62 (1.18) | 0.65 (1.25) |
| `cluster status` | 1.18 (1.41) | 1.01 (1.06) |
| `backup create` | 1.04 (1.12) | 1.52 (1.00) |
| `backup list` | 0.44 (0.77) | 0.39 (0.70) |
| `cluster stop` | 0.54 (0.65) | 0.40 (0.55) |
| `cluster start` | 1.17 (0.62) | 1.01 (0.56) |
| `cluster wait` | 4.5 (1.51) | 4.8 (1.69) |
| `space unfollow --free` | 0.88 (1.54) | 2.01 (3.1) |
| `space follow` | 0.49 (1.04) | 0.63 (1.36) |
| `cluster down` | 0.45 (0.64) | 0.56 (0.79) |
| `cluster up` (again) | 5.9 (2.02) | 6.5 (2.29) |

Not timed here: commands that run until stopped, those that [move partitions](../../docs/operations/membership.md), the demo and
the benchmarks, `roster`, `space admit`, `space erase`, `index drop`, `backup restore`, `cluster init`,
`peer find` and `sync --peer`.

`sync` leaves out the JVM's optimizing compiler and uses native ciphers, which the table above predates. A port sync of 2,000 changes up and
15,000 down then takes 1.4 s of CPU, or 0.53 of version 0.3's. The library's first `sync()` in a JVM takes 1.3 s from `blindrelay.jar` (0.84), and 1.7 s from its own artifacts (0.99).
[The journal](../cold-sync.md#lambdas-gson-and-records) has the method.

## The library

In milliseconds: the median of nine calls in one process, or of one `exportJsonLines`. A row that names
several calls times them together. CPU is the caller's thread's. For syncs, `watch` and `exportJsonLines` it
is the whole process's, in steps of 10 ms, the compiler included. The
[local API](queries-and-api.md#the-local-api) and [queries](queries-and-api.md#queries) have tables of their own.

| On one document | Small, a report | Large, a report | Large, the long one |
| --- | --: | --: | --: |
| read, json | 0.3 (0.3) | 0.3 (0.3) | 1.5 (1.5) |
| get | < 0.1 (< 0.1) | < 0.1 (0.1) | < 0.1 (< 0.1) |
| exists, heads, warnings | 0.2 (0.2) | 0.1 (0.2) | 0.2 (0.2) |
| status | 0.1 (0.1) | 0.1 (0.1) | 0.1 (0.1) |
| conflicts | 0.1 (0.1) | 0.2 (0.2) | < 0.1 (< 0.1) |
| snapshots | < 0.1 (< 0.1) | < 0.1 (< 0.1) | 0.2 (0.2) |
| edit | 1.5 (1.0) | 1.5 (1.1) | 0.5 (0.3) |
| patch | 1.5 (1.1) | 1.6 (1.3) | 0.6 (0.4) |
| put | 1.8 (1.4) | 1.8 (1.3) | 14 (14) |
| editAt | 4.3 (3.7) | 4.3 (3.7) | 4.4 (3.9) |
| repeatEditAt | 2.1 (2.1) | 1.6 (1.6) | 2.8 (2.8) |
| delete, restore | 3.4 (1.8) | 1.7 (1.1) | 1.3 (0.9) |
| attach 1 MB | 22 (20) | 16 (14) | 13 (12) |
| attachment 1 MB | 14 (14) | 3.4 (3.4) | 6.6 (6.7) |
| attachments, isDownloaded | 0.2 (0.2) | 0.1 (0.1) | 0.1 (0.1) |
| canUndo, canRedo | 0.2 (0.2) | 0.2 (0.2) | 0.2 (0.2) |
| undo | 6.3 (5.2) | 4.2 (3.7) | 13 (11) |
| redo | 4.3 (3.6) | 3.0 (2.7) | 9.8 (9.3) |
| history | 2.0 (2.0) | 1.0 (1.1) | 354 (354) |
| readAt | 1.3 (1.3) | 0.7 (0.7) | 454 (454) |
| exportHistory | 10 (10) | 19 (19) | 431 (417) |
| VerifiedHistory.read | 12 (12) | 8.8 (8.7) | 1,214 (1,181) |

| Call | Small | Large |
| --- | --: | --: |
| Device.open, close | 78 (74) | 126 (121) |
| document, first read | 0.5 (0.5) | 0.3 (0.3) |
| documents | 0.2 (0.2) | 34 (33) |
| deletedDocuments | 0.3 (0.3) | 32 (27) |
| declare again, indexes | 0.2 (0.2) | 0.4 (0.4) |
| query | 0.3 (0.3) | 4.5 (4.0) |
| query (search) | 0.8 (0.7) | 3.2 (3.2) |
| edit of report-2, then search | 12 (6.1) | 11 (8.3) |
| edit of long, then search | 5.6 (4.6) | 12 (9.3) |
| countBy | 0.1 (0.1) | 3.6 (3.6) |
| changes | 0.1 (0.1) | < 0.1 (< 0.1) |
| listen | 0.1 (0.1) | < 0.1 (< 0.1) |
| watch, until told | 1.2 (< 0.1) | 5.8 (20) |
| importJsonLines, one line | 2.1 (1.6) | 5.0 (2.6) |
| exportJsonLines | 136 (430) | 7,010 (14,230) |
| itemCount, inventory | 0.3 (0.3) | 0.1 (0.1) |
| Device.status | 0.1 (0.1) | 0.1 (0.1) |
| space, spaces, role, members, held | 0.2 (0.2) | 0.3 (0.3) |
| sync, nothing new | 31 (70) | 69 (160) |
| edit, then sync | 51 (80) | 50 (110) |
| fetch | 43 (110) | 48 (130) |
| fetchAttachment (already here) | 0.2 (< 0.1) | 0.1 (< 0.1) |
| subscribe, close | 4.0 (10) | 3.0 (10) |
| syncInBackground, until up to date | 34 (90) | 28 (90) |
| syncWithPeer | 33 (90) | 24 (80) |
| files().write | 3.1 (2.3) | 4.2 (3.0) |
| files().read | 0.8 (0.8) | 1.2 (1.2) |
| unfollow, follow, setMetered | 0.5 (0.2) | 1.8 (0.7) |
| Device.request, enroll, join | 120 (107) | 139 (115) |
| organization().devices | 0.1 (0.1) | 0.7 (0.5) |
| createSpace | 4.7 (4.1) | 6.5 (5.3) |
| add | 2.1 (1.8) | 5.7 (4.5) |
| remove | 8.0 (7.3) | 51 (49) |
| promote | 11 (10) | 17 (14) |
| revoke | 33 (28) | 84 (79) |
| Device.status (5,000 unacked bundles) | 24 (24) | 29 (29) |
| status (5,000 unacked bundles) | 18 (18) | 20 (20) |
| edit, then query (5,000 unacked bundles) | 20 (19) | 24 (22) |

## Features, through each interface

From here on, each cell has the wall milliseconds for **a small input, and for a large one**. An empty cell was not timed, mostly because the interface has no such call.
Most are first calls in a new process. Each is the median of three runs at b7aa395b, on four cores of an AMD EPYC VM with Java 17, while the other scripts here ran on its other cores.
The app and the commands did not yet ask for huge pages, except on the large long report.

### A long report

```sh
timing/long-report 100000 71 l 21800   # changes, a seed, a new folder and a port; the small report has 1,000
```

Twenty authors edit one report side by side, in the workloads' mix, and nobody settles a conflict. The large one has about 10,000 rows, 800 conflicts, and a disputed text of 700 KB with no full stop.
A read gives its value and its conflicts, about 8 MB through the local API. `doc get` gives only the value.

| Call | Library | Local API | Command |
| --- | --: | --: | --: |
| The first read in a process | 600; 2,700 | 590; 2,500 | |
| The first list in a process | 69; 260 | 47; 140 | 1,100; 2,500 |
| A read, after an edit of a field | 3; 18 | 11; 59 | 690; 1,000 |
| A list, after an edit of a field | 5; 27 | 8; 33 | 1,100; 2,600 |
| The first page of its history | 22; 93 | 26; 130 | |
| A further page | 9; 55 | 17; 46 | |
| Its whole history | 26; 660 | | 780; 1,700 |

| Timed only through the local API | Small | Large | The slowest on the large one |
| --- | --: | --: | --: |
| A read, after overwriting a disputed field | 6 | 44 | 66 |
| A read, after adding a row | 8 | 88 | 123 |
| A read, after a key in the disputed text | 58 | 320 | 550 |
| Removing a row | 6 | 36 | 46 |

The goal for a read or a list after an edit is 100 ms. After an edit of a field, the slowest of the first five reads took 73 ms in any run, and the slowest list 46.
Without huge pages they took up to 100 and 60. **A read misses the goal after typing in the disputed text, and sometimes after adding a row.**
An edit that brings a new conflict over a row also costs one read of the whole history, as does each page of a history with held edits.

### Import, first list and export

```sh
timing/bulk 100000 b   # reports and a new folder; the small file has 1,000
```

| Call | Library | Command |
| --- | --: | --: |
| Import JSON Lines | 760; 8,300 | 1,400; 9,400 |
| The first list | 350; 4,900 | 1,100; 6,700 |
| Export JSON Lines | 200; 3,400 | 1,100; 7,000 |
| A newcomer's first list | 130; 4,100 | |

The goal is to be at least as quick as version 0.2.0. These are the library's seconds for 100,000 reports, in three alternating runs on four cores of a VM that ran nothing else.

| Call | 25196ad2 | 0.2.0 | Ratio of the medians |
| --- | --- | --- | --: |
| Import | 6.3, 6.4, 6.9 | 8.1, 7.3, 7.5 | 0.86 |
| The first list | 5.1, 3.6, 4.4 | 4.7, 4.5, 4.7 | 0.95 |
| Export | 3.2, 2.4, 2.7 | 4.0, 4.4, 4.5 | 0.61 |
| A newcomer's first list | 3.7, 4.1, 4.4 | 4.1, 4.7, 4.3 | 0.95 |

**That is not confirmed on a quiet machine.** The one comparison there gave 1.2 for all but the export, but [its loads were unequal](../slow-calls.md#bulk-work-against-020).

### Forms, spreadsheets and sign-offs

```sh
timing/reports 20000 r 21700                                   # rows, a new folder and a port; the small table has 200
mvn -q -pl device/app -am test -Dtest=TableBenchmark -Drows=20000  # the app, in Chromium
```

The last two rows make a document of each row, and their export includes indexing them.

| Call | Library | Local API | Command |
| --- | --: | --: | --: |
| Publish | 300; 330 | 220; 250 | 890; 870 |
| Appoint | 25; 25 | 26; 38 | 620; 760 |
| Preview | 94; 590 | 100; 570 | 800; 1,500 |
| Import a table | 160; 2,500 | 120; 2,500 | 980; 3,700 |
| Export a table | 31; 310 | 28; 330 | 760; 1,900 |
| Check | 15; 210 | 22; 280 | 770; 2,100 |
| Sign | 80; 590 | 53; 620 | 730; 2,400 |
| Read the signed version | 10; 270 | 17; 340 | 670; 2,300 |
| Issue | 25; 480 | 33; 360 | 680; 2,800 |
| Verify | 15; 200 | | 380; 780 |
| History with values | 16; 1,300 | 32; 1,300 | 620; 3,400 |
| Import documents | 200; 2,800 | 190; 3,000 | 1,000; 4,400 |
| Export a query | 150; 3,100 | 140; 2,900 | 930; 5,600 |

In the app, a key in a table of 200 rows is stored after 28 ms, and in one of 20,000 after 47 ms. Those are medians of 60 keys on a busy machine, of which the slowest took 57 and 447 ms.

### Photos

```sh
timing/photos 2000 p 21900   # photos of 100 KB with previews, a new folder and a base port; the small device has 20
```

| Call | Library | Local API | Command |
| --- | --: | --: | --: |
| Attach one, with its preview | 8; 2 | 37; 36 | 620; 550 |
| Send a report's first; the command also syncs | 2; 3 | 4; 4 | 710; 690 |
| Status, with what is left to send | 5; 4 | 69; 73 | 520; 660 |
| Describe a report's ten | 12; 9 | 63; 64 | 620; 580 |
| Read a preview | 3; 2 | 12; 11 | |
| Set a space's policy | 2; 2 | 16; 14 | 680; 710 |
| Evict all, by a budget of 0 | 34; 800 | 72; 1,200 | 740; 2,100 |
| Fetch one; the app has just gone online | 25; 22 | 320; 200 | 800; 740 |
| Write all to sync files of 50 MB | 90; 1,600 | | 890; 3,100 |

[Slow links and photos](links-and-photos.md) times their syncs. Fetching from the cold tier is not timed here.

### Erasure

```sh
timing/head-office erasure e 21400 10000   # a new folder, a base port and reports; the small space has 100
```

Each report has 50 edits, and every tenth a photo of 200 KB.

| Call | Library | Local API | Command |
| --- | --: | --: | --: |
| Request one report | 5; 18 | 100; 110 | |
| Withdraw that | 4; 3 | 14; 12 | |
| Plan one report | 8; 7 | 64; 46 | 1,000; 1,000 |
| Confirm one report | 140; 300 | 260; 380 | 1,300; 1,700 |
| Request a tenth of them | 3; 9 | 11; 110 | 660; 940 |
| Withdraw that | 2; 13 | 10; 46 | 800; 960 |
| Plan a tenth | 7; 89 | 17; 340 | 1,000; 1,700 |
| Confirm a tenth | 180; 840 | 160; 1,100 | 1,400; 3,300 |

Even one report costs more in a larger space. In the large one, the member's sync that brings the erasure takes 290 ms for one report, and 920 for a tenth.
A newcomer's first sync takes about 2.3 s both before and after. [The journal](../erasure.md#a-space-of-50000-reports) has one run of a larger space.

### Head office

```sh
timing/head-office firm f 21500 40000 7000 500   # people, spaces and movers; the small firm has 300, 120 and 5
timing/head-office ships s 21600 5000 1000000    # spaces and reports; the small fleet has 20 and 1,000
```

The large firm and the large fleet are single runs, on four cores of a busy machine (load about 50 on 32 cores). Each person has two devices, and the library had a heap of 3 GB.

| Call | Library | Local API | Command |
| --- | --: | --: | --: |
| Plan a [roster](../../docs/guides/people.md) with the movers; the command also syncs | 17; 2,600 | 470; 6,200 | 1,600; 9,100 |
| Apply it; the command also syncs | 110; 5,000 | 200; 6,700 | 1,600; 13,000 |
| List the people | 270; 2,700 | 26; 1,600 | 910; 4,100 |
| List the teams | 13; 160 | 11; 180 | 740; 2,300 |
| Rename a person | 170; 1,600 | 26; 910 | 900; 3,700 |
| Revoke a person | 250; 11,000 | 150; 12,000 | 1,300; 15,000 |

The large firm's very first roster takes 24 s to enrol, 58 s to apply and 83 s to sync. The sync after the movers takes 3.1 s.

For [all spaces](../../docs/guides/all-spaces.md), the library had a heap of 256 MB, of which 49 MB stayed in use. A page has 50 reports of about 150 bytes and an exact total.
Queries are medians of 21, or of 11 through the local API. Only a search and the feed were timed through every interface.

| Call | Library | Local API | Command |
| --- | --: | --: | --: |
| A search for a word | < 1; 10 | 5; 15 | 590; 1,900 |
| 100 documents of the feed | < 1; 3 | 51; 14 | 660; 1,900 |
| All of the feed | 61; 21,000 | | |
| A page of everything, by date | 2; 9 | | |
| A quarter of the reports, by two keys | 3; 10 | | |
| One ship | 1; 3 | | |
| A count by space | < 1; 13 | | |
| An edit, then a query | 3; 7 | | |
| The first query after opening the device | 26; 540 | | |
| Building the view, once | 480; 96,000 | | |

The library's slowest single page took 37 ms. A page's work grows in step with the reports. For five million, that projects to 15 to 50 ms
for a page, 70 ms for a count, and 7 GB of disk. It may be more, since the index pages in memory
stay capped. That size was not run.
