# app-2: two tabs that started with the same key lost one keystroke

Status: fixed.

**Found by** the testers of the browser app. With the process down, two tabs typed at one place. A test in
Chromium, written before the fix, gave `Tank 1 is sound.ank 2 is cracked.`

**Cause.** A repeat was known by its author, version and content. Both tabs' first write was "type T at
the end", so the second was answered with the first one's change.

**Fix.** A write has an id: `editAt(seen, id, edit)`, or `id` in the API. The page gives each a random one,
and keeps it in its draft. The change carries 9 bytes of the id's hash in a `WriteMark`, so the id is stored
atomically with it and needs no clean-up. `Tries` looks for it among the changes that follow the version.
The same id with another edit is refused, so that a caller's slip loses nothing in silence.

`repeat` without an id still goes by content, since nothing else can tell such writes apart. It never
matches a write that has an id.

**Cost.** 18 bytes in each change that has an id, which is each one that the page makes.

**Tests.** `TwoTabsTest.bothTextsStayWholeThoughTheyStartWithTheSameKey`,
`SeenVersionTest.equalWritesAreToldApartByTheirIds`.
