# The journal

Each file records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, so a later one may overrule it.
The [manual](../docs/README.md) describes the present product. [bugs/](bugs/) has a note for each bug, under its name. The testers keel, bilge and davit of 0.7.0 share their names with earlier ones; their notes have no title in the file's name.

Some entries cite `MEASUREMENTS.md` or a study. Those are measurements that the project was given, and did not take itself. They are not in this repository.

## The sync protocol

- [One answer to "is it saved?"](one-answer-to-saved.md)
- [One answer to "is it all here?"](what-is-here.md)
- [Running beside 0.6.0](beside-0.6.0.md)
- [Everything in a space is one kind of thing](one-set-of-items.md)
- [Finding what is missing: logs, a tree, or a rateless IBLT](set-reconciliation.md)
- [Why changes are signed in bundles](bundle-signatures.md)
- [Where an edit waits until it is signed](open-bundle.md)
- [Frames straight over TLS](transport.md)
- [One gateway, or a connection to each replica](gateway.md)
- [Gateway, replica and sync as modules](modules.md)
- [A sync is rounds that start from the disk](sync-rounds.md)
- [Streaming from one replica, vouching at two](streaming-sync.md)
- [What read leases cost](read-leases.md)
- [Reads whose cost follows what is new](many-spaces.md)
- [Knowing exactly what the cluster lacks](exact-comparison.md)
- [A crew that uploads the same work at once](reservations.md)
- [Announcements, in place of a request held open for each partition](announcements.md)
- [Live edits past a frozen gateway](standby-link.md)
- [Live edits and pushes without a whole sync](partial-syncs.md)
- [Reaching the cluster from a ship](dialling.md)
- [Getting near what the link alone needs](slow-links.md)
- [Links that are thin, or whose queue is seconds long](thin-links.md)
- [How a courier with no keys gets work acked](courier.md)
- [A grant whose notice the courier left out](couriers-and-notices.md)
- [Text before photos](text-before-photos.md)
- [A cold tier for attachments](cold-tier.md)
- [What limits MindooDB, and what we do about it](mindoodb-limits.md)

## Speed of the port sync

- [What one sync sends, and what can go](fewer-frames.md)
- [One tablet carries each space of a crew's sync](carrier.md)
- [Crews that fill their own network, and flows that cannot fill the link](crowded-crews.md)
- [Measuring what a tablet meets](real-tcp.md)
- [One tablet by satellite](first-windows.md)
- [Joining a ship with a long history](joining.md)
- [What the fixes of 0.6.0 cost the port sync](cost-of-the-0.6.0-fixes.md)
- [What the fixes cost, half way](cost-of-the-0.5.0-fixes.md)
- [The baseline](baseline.md)
- [Where a server's CPU goes in a storm](server-cpu.md)
- [What a shard keeps in memory](shard-caches.md)
- [A parser with no object for each change](bundle-parser.md)
- [One pool of workers in place of a thread for each loop](workers.md)
- [Fewer fsyncs when a node is busy](paced-fsyncs.md)
- [A busy node works in rounds](rounds.md)
- [A flatter data path](flat-data-path.md)
- [A native verifier first](native-verifier.md)
- [What a busy node's CPU still goes on](node-cpu.md)
- [The rest of the flat data path gains too little](rest-of-the-flat-path.md)
- [Live acks in a busy port, and rounds of 20 ms](live-acks.md)
- [Where the dense storm's CPU goes](dense-storm.md)
- [The optimizing compiler for SHA-256 alone](optimizing-compiler.md)
- [A heap that grows in a storm](heap-in-a-storm.md)
- [What a sync costs its device](device-sync-cost.md)
- [A device's CPU in a storm](device-in-a-storm.md)
- [A tablet's CPU in the port sync](tablet-cpu.md)
- [A tablet's CPU, profiled in the whole storm](tablet-cpu-at-full-size.md)
- [What is left of a tablet's CPU](tablet-cpu-floor.md)
- [The CPU of a cold `sync`](cold-sync.md)
- [Testing a key's order with a pairing](subgroup-check.md)
- [What limits the heavy knobs](heavy-knobs.md)
- [The new sync path beside 96df573](side-by-side.md)
- [What the fixes of 0.3.0 cost the port sync](cost-of-the-fixes.md)

## Overload and scale

- [Using what is near](sites.md)
- [When the whole fleet returned, hardly a handshake ended](handshake-collapse.md)
- [Live edits while the whole fleet returns](edits-pass-the-line.md)
- [A crowd: fewer syncs at once, and no upkeep beside them](crowds.md)
- [The whole fleet's return, at full size](return-at-full-size.md)
- [A stopped partition stops nothing else](stopped-partitions.md)
- [Coming back when the servers do](coming-back.md)
- [Where the time goes](where-the-time-goes.md)
- [Keeping one device, or too many, from hurting the rest](limits-and-admission.md)
- [Ten times the arrivals](overload.md)
- [Keeping the gateways' lines even](even-lines.md)
- [Admitting by a node's own backlog](admission.md)
- [One line and one limit at a gateway](one-line.md)
- [What broke at full size](scale.md)
- [Shortening the surge's line](surge.md)
- [Preparing for 1,200 servers and 1,000 workers](a-thousand-machines.md)
- [The busy storm at full size](busy-at-full-size.md)
- [Slow, frozen, cut-off and wiped nodes in a storm](faults-in-a-storm.md)
- [A thawed node, live edits in an overload, and 15,000 followers](thaws-and-live-edits.md)
- [A node with a slow CPU, and live edits in an overload](slow-nodes-and-overload.md)
- [The surge on the new data path](surge-at-full-size.md)
- [Four fleets on 48 servers](four-fleets.md)
- [15,000 tablets that stay online](tablets-that-stay-online.md)
- [A notice board that the whole fleet reads](notice-board.md)
- [The two storms, side by side](side-by-side-storms.md)

## Storage

- [Tuning the two engines](storage-engines.md)
- [Bodies in blob files, or in segments of our own](segments.md)
- [The segment as the log, after all](segment-log.md)
- [The index under a real history](cold-index.md)
- [How a replica commits, and how it catches up](replica-threads-and-feed.md)
- [A log that is torn, or has rotted](damaged-logs.md)
- [Deleting from a grow-only store](reclaiming.md)
- [Erasing a document from a set that only grows](erasure.md)
- [Pacing the scrub, and where a backup runs](scrub-and-backup.md)
- [Measuring a restart](restart.md)

## Membership and recovery

- [Only a fact ends a lineage](only-facts-end-a-lineage.md)
- [An accepted loss begins a generation](accepted-losses.md)
- [Closing a former cluster](closing-a-former-cluster.md)
- [Handing over what the former host saved last](handing-over-the-tail.md)
- [What a mirror's "current" rests on](what-current-means.md)
- [Notaries](notaries.md)
- [Notes go past the rounds](notes-past-the-rounds.md)
- [Placement: shares laid end to end](placement.md)
- [Deciding the map: Ratis groups that live for one sitting](map-consensus.md)
- [Moving a partition](moves.md)
- [Three former replicas that forget a move](forgotten-moves.md)
- [Resuming after a restart, on the word of a mark in memory](resuming.md)
- [A resumed replica votes at once](voting-at-once.md)
- [Stopping and starting without slowing a sync](graceful-stop.md)
- [Restored nodes wait to be vouched for](restored-nodes.md)
- [Two lost replicas wait for the operator](two-lost-replicas.md)
- [Fencing through the map](fencing.md)
- [Containers, and R8](containers.md)
- [Which store a node runs on](store-identity.md)
- [A restore founds a generation with new keys](founders.md)
- [A mirror, an audit, and a cluster founded from them](mirror.md)
- [The organization's format level](format-level.md)
- [Running beside one earlier release](one-earlier-release.md)

## Access

- [Rosters and spaces when administrators act apart](rival-rosters.md)
- [Joining by invitation](invitations.md)
- [How administrators learn each device's status](device-statuses.md)
- [Deciding removals without clocks or a leader](removals.md)
- [A removal that fails still keeps its target out](removals-that-stick.md)
- [Telling servers and shipmates of revocations](revocation-list.md)
- [A notice of moving](notice-of-moving.md)
- [Finding out a fork](forks.md)
- [Keeping saved work through removals, demotions and transfers](saved-work.md)
- [Receipts prove that work was saved in time](receipts-as-proof.md)
- [Getting a new key to 40,000 members](key-delivery.md)
- [The directory, the recovery key and the key lock](directory-and-key-lock.md)
- [Where the recovery key starts, and what an invite may change](recovery-key-and-invites.md)
- [A new passphrase needs a new store key](changing-the-passphrase.md)
- [People and teams](people-and-teams.md)

## Merging and undo

- [A disputed sentence reads as one author's](shown-text.md)
- [Why the CRDT is our own, and how operations name each other](own-crdt.md)
- [Strings that become text, counters that are reset, and held edits](merge-rules.md)
- [Conflicts for garbled text and for edits to removed things](conflicts-for-text-and-removals.md)
- [Text conflicts are judged by the sentence](sentence-conflicts.md)
- [Tracing every report of the Figures stories](figures-reports.md)
- [The merge module's packages](merge-packages.md)
- [The client's packages, its API and its errors](client-packages.md)
- [One schema for a device's private rows](private-row-schema.md)
- [Reviewing the merges of a long text (text-1)](long-texts.md)
- [Which rows `put` takes for the same](pairing-rows.md)
- [Admitted work that was covered unseen](covered-work.md)
- [The last ways in which edits were hidden](hidden-edits.md)
- [Undo as an ordinary edit](undo.md)
- [What a device keeps for undo](undo-on-the-device.md)
- [Undo by a second merge](undo-by-a-second-merge.md)
- [Conflicts that an undo brings back](reopened-conflicts.md)
- [Thousands of concurrent authors](wide-histories.md)
- [What a snapshot's state holds, and when it is read](snapshot-sections.md)
- [Knowing which documents need a snapshot](when-to-snapshot.md)
- [Publishing, auditing and fetching snapshots](published-snapshots.md)
- [One change for every try](one-change-for-every-try.md)

## The device and the app

- [The customer's copy is built from the public fields](copy-from-public-fields.md)
- [A value is carried by its meaning](carrying-by-meaning.md)
- [Describing and serving the local API](local-api-description.md)
- [An erasure as one entry of the feed](erasures-in-the-feed.md)
- [Long forms](long-forms.md)
- [Timing standard forms and reports in review](surveys-timed.md)
- [From last year's report to the customer's copy](from-report-to-copy.md)
- [The app on Android](android-app.md)
- [Living in a tablet's heap](tablet-heap.md)
- [Unfollowing, freeing, and attachments on demand](leaving-data-on-the-cluster.md)
- [A tablet keeps what fits](attachment-budget.md)
- [Indexes, search and the change feed](indexes.md)
- [One view of all spaces](all-spaces.md)
- [Names that collide](names.md)
- [When a change was made](times.md)
- [Signing off a report that others may still be editing](sign-off.md)
- [Forms, and CSV](forms-and-spreadsheets.md)
- [The web app and its local API](local-app.md)
- [History, one-line fields and double taps in the app](app-history-and-fields.md)
- [Edits between the page and the device](unsent-edits.md)
- [Where conflict cards go](conflict-cards.md)
- [The slowest commands and calls](slow-calls.md)
- [The date is a text field](date-field.md)

## Testing

- [Second readings of the checks that 0.7.0 changed](second-reading-of-0.7.0.md)
- [A second reading of the changed checks](second-reading-of-the-notaries-checks.md)
- [A second reading of the checks that the crew, joining and outages changed](second-reading-of-the-crews-checks.md)
- [A second reading of the checks that the mirror, moving and crowds changed](second-reading-of-the-mirrors-checks.md)
- [Two tiers of tests](test-tiers.md)
- [Races in the tests](races-in-tests.md)
- [Trying the access fixes again](access-check.md)
- [Android's own SQLite under the store](android-binding.md)
- [Bugs found with real processes](bugs-from-chaos.md)
- [Bugs from hostile input](bugs-from-hostile-input.md)
- [Bugs that the simulation found](bugs-from-simulation.md)
- [What chaos missed about saved work](chaos-and-saved-work.md)
- [Where the documents contradicted each other](contradictions.md)
- [The fault test's runs before 0.3.0](earlier-fault-runs.md)
- [Checking a fleet run without disturbing it](fleet-checks.md)
- [Building the fleet's history](fleet-history.md)
- [Showing that the simulation's checks can fail](planted-faults.md)
- [Checking the promises after the sync path was rebuilt](promises-check.md)
- [Recorded runs of 0.3.0](recorded-runs.md)
- [Recorded runs of 0.4.0](recorded-runs-of-0.4.0.md)
- [Recorded runs of 0.6.0](recorded-runs-of-0.6.0.md)
- [Seeing the reported faults in release 96df573](release-faults.md)
- [A second reading of the checks that 0.4.0 changed](second-reading-of-changed-checks.md)
- [Checking 0.4.0 against earlier bugs and earlier data](release-check-0.4.0.md)
- [Checks that were weaker than their promises](stricter-checks.md)
- [Checks that 0.4.0 had loosened](loosened-checks.md)

## Measurements

These are the full records behind [the benchmarks](../docs/benchmarks.md), as they stood at 0.5.0. [results/](results/) has the reports.

- [A space with 40,000 members](measurements/large-spaces.md)
- [The cold tier, on a slice](measurements/cold-tier.md)
- [Slow links and photos](measurements/links-and-photos.md)
- [Long documents](measurements/long-documents.md)
- [The port sync](measurements/port-sync.md)
- [The speed of queries and of the local API](measurements/queries-and-api.md)
- [The relay benchmark](measurements/relay-benchmark.md)
- [Restarts and rebuilds](measurements/restart-and-rebuild.md)
- [At full size](measurements/scale.md)
- [Timings](measurements/timings.md)
