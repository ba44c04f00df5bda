# The journal

Each entry is one design decision: the problem, the options that were tried, their figures, and the choice. An entry describes its own time, so a later one may overrule it. The [docs](../docs/README.md) describe Larch as it is.

[bugs](bugs) has a short record of each bug, by its number.

## The night

- [Bundles: what to sign, and what to patch against](bundles.md)
- [Choosing a base and a route for each commit](a-base-for-each-commit.md)
- [A pass that stays within the processor's cache](a-pass-within-the-cache.md)
- [Choosing a clone's codec](choosing-a-clones-codec.md)
- [Cloning by entries, and resuming](resuming-tree-transfers.md)
- [Closing the gap to the prototype's pass](closing-the-gap-to-the-prototype.md)
- [Crowds and cut streams](crowds-and-cut-streams.md)
- [GeoJSON, long outlines and a founding import](geometry-and-imports.md)
- [Decoding a commit while it uploads](decoding-during-upload.md)
- [Frames, or HTTP/2](frames-or-http2.md)
- [How big a step of mainline is, and when a van applies it](step-sizes.md)
- [Joining small steps](joining-steps.md)
- [Mainline deltas, or the crews' own changes](mainline-deltas-or-crew-changes.md)
- [Where a night's links stand idle](where-links-stand-idle.md)
- [The night of 0.4, and where its 40 seconds go](the-night-of-0.4.md)
- [The whole fleet, by phase](the-whole-fleet-by-phase.md)
- [One chain of steps](one-chain-of-steps.md)
- [The checks that changed with the speed work](checks-changed-with-the-speed-work.md)
- [Depots share the decoding](sharing-the-decoding.md)
- [A route that counts a van's disk](a-route-that-counts-the-disk.md)
- [Ticks for devices, and steps for vans](ticks-and-steps.md)
- [Merging a step on all cores](merging-on-all-cores.md)
- [One pass by key range](one-pass-by-key-range.md)
- [One way to choose how mainline reaches a van](one-route-to-mainline.md)
- [Overlays between vans](overlays-between-vans.md)
- [Parcels and the swarm](parcels-and-the-swarm.md)
- [Reading a sparse night well](reading-a-sparse-night.md)
- [Reading ahead across steps](reading-ahead-across-steps.md)
- [One way to choose a depot](choosing-a-depot.md)
- [Work outlasts a link](work-outlasts-a-link.md)
- [Slow depots, and the end of a split](slow-depots-and-splits.md)
- [Streaming a step, and how a night starts](streaming-a-step.md)
- [TCP or QUIC](tcp-or-quic.md)
- [Three long links](three-long-links.md)
- [Vans that fall behind, and yards](vans-that-fall-behind.md)
- [What a sync on a LAN waits for](syncing-on-a-lan.md)
- [What an edit costs a van](cost-of-an-edit.md)
- [When to relay](when-to-relay.md)
- [Weighing a route by time](routes-by-time.md)
- [Filling three links at the start](filling-three-links.md)
- [Why far links stayed half empty](far-links.md)

## Review

- [A decision names its writes](a-decision-names-its-writes.md)
- [Decisions are signed facts](decisions-are-signed-facts.md)
- [Holding a crew's slip before mainline](review-before-mainline.md)
- [Rejecting a span of saves](rejecting-a-span-of-saves.md)
- [A rejection drops only values that were named](a-rejection-drops-only-what-is-named.md)
- [What the searches of 0.4 found](what-the-searches-of-0.4-found.md)
- [Running totals of members' work](running-totals.md)
- [Setting work aside](setting-work-aside.md)
- [The page to run the night from](the-page-to-run-the-night-from.md)

## Devices and small commits

- [Keeping the ledgers that devices were given](devices-ledgers.md)
- [A crowd of devices on one depot](a-crowd-of-devices.md)
- [A crowd during joins, overload and faults](a-crowd-under-stress.md)
- [A device's bytes](a-devices-bytes.md)
- [A rush of small commits](a-rush-of-commits.md)
- [Devices: replicas of some ranges](devices.md)
- [Freshness by day](freshness-by-day.md)
- [Ledgers from recipes](ledgers-from-recipes.md)
- [One id for a device's commit](one-id-for-a-commit.md)
- [Small commits in runs and batches](runs-and-batches.md)
- [Pushing slices to devices](pushing-slices.md)
- [Sharing first copies](sharing-first-copies.md)
- [Overload costs waiting](overload-costs-waiting.md)
- [Ten minutes of overload](ten-minutes-of-overload.md)

## Commits and merging

- [A commit carries its saves](a-commit-carries-its-saves.md)
- [A van marks what mainline has overtaken](a-van-marks-what-mainline-has-overtaken.md)
- [Comparing JSON by value: rule 5](comparing-json-by-value.md)
- [Disk images: one rule of merging](disk-images.md)
- [Guards that cover conflicts](guards-that-cover-conflicts.md)
- [How a depot knows what a commit had seen](latest-writes-and-the-ledger.md)
- [Rule 10: a conflict stays settled when a lost commit turns up](rule-10.md)
- [Taking back just what was meant](taking-back-what-was-meant.md)
- [The first numbered rule of merging](rule-1.md)
- [Undoing a merge](undoing-a-merge.md)
- [What a van does with a state that it can only guess](guessed-states.md)
- [What a write replaces, and how work is taken back](what-a-write-replaces.md)

## Deltas

- [A vocabulary for each field](delta-vocabularies.md)
- [Finding differences with no shared version](finding-differences.md)
- [How conflicts travel](conflicts-on-the-wire.md)
- [Keys as ranks, values from the base, and the size of a block](delta-keys-and-blocks.md)
- [Outlines, estimates and patterns: methods 5 and 6](delta-geometry.md)
- [Symbols of 16, and binary records](delta-symbols.md)
- [The strong model](delta-model.md)
- [What the second model gained over 0.1](deltas-against-0.1.md)
- [Whole nodes, or patches](nodes-as-patches.md)

## The tree and the store

- [A leaf as a template and its gaps](leaf-templates.md)
- [A van's disk and memory at rest](disk-at-rest.md)
- [Cached reads and scans](cached-reads.md)
- [Compressing a leaf](leaf-compression.md)
- [Files that change under a store](files-that-change-under-a-store.md)
- [Keeping a van within 1 GiB, and within 30 MB at rest](a-vans-memory.md)
- [Many small writers](many-writers.md)
- [One budget for room](one-budget-for-room.md)
- [A reserve that follows the store](a-reserve-that-follows-the-store.md)
- [One writer that seldom reads a neighbour](tree-writer.md)
- [One sync for a small commit](one-sync-for-a-small-commit.md)
- [Opening a store](opening-a-store.md)
- [Packing leaves that no template fits](packing-prose.md)
- [Point reads: the cache, the search and the miss](point-reads.md)
- [Reading nodes in place](tree-reads.md)
- [Saves, collection and disk at 10,000 keys](small-replicas.md)
- [Segments addressed by place, or an engine keyed by hash](storage-engine.md)
- [Single saves and the log's rotation](single-saves.md)
- [What a collection costs, and when it runs](collection.md)
- [Where nodes end](boundary-rule.md)

## Custody, restores and damage

- [One inventory of the disk](one-inventory-of-the-disk.md)
- [Attachments](attachments.md)
- [Commits that the depots have lost](lost-commits.md)
- [Damage to unsent work](damage-to-unsent-work.md)
- [Destroying replicas beside a full or damaged depot](custody-on-bad-disks.md)
- [Doubt keeps a key out](doubt-keeps-a-key-out.md)
- [Keeping the last copy](keeping-the-last-copy.md)
- [Noticing that a replica is a copy](noticing-a-copy.md)
- [Saving edits again](saving-edits-again.md)
- [Telling a driver when to switch off](switching-off.md)
- [Updating a backup](updating-a-backup.md)
- [Vans copy every depot's commits](vans-copy-every-depots-commits.md)
- [What an update of a backup may destroy](what-an-update-may-destroy.md)
- [What is unconfirmed](unconfirmed.md)
- [What survives a restore](what-survives-a-restore.md)

## Dates and long histories

- [A clone answers for its source's dates](a-clone-answers-for-its-sources-dates.md)
- [A depot's timeline](a-depots-timeline.md)
- [A replica knows which dates it can vouch for](a-replica-knows-which-dates-it-can-vouch-for.md)
- [Packs of history](packs-of-history.md)
- [Serving before history](serving-before-history.md)
- [What still grows with age](what-still-grows.md)
- [Thinning old steps](thinning-old-steps.md)
- [Reading by date](reading-by-date.md)
- [The order and dates of a log](the-order-of-a-log.md)
- [Tiers of writers](tiers-of-writers.md)

## Files, working copies and land

- [One lot at a time](one-lot-at-a-time.md)
- [Exporting in parts](exporting-in-parts.md)
- [Knowing which keys were deleted](knowing-which-keys-were-deleted.md)
- [Land that moves](land-that-moves.md)
- [Edits in files](edits-in-files.md)
- [One rule for files with no stamps](files-with-no-stamps.md)
- [Proof in working copies](proof-in-working-copies.md)
- [Records from CSV and GeoJSON](records-from-files.md)
- [Sorting imports](sorting-imports.md)
- [Splits and joins](splits-and-joins.md)
- [Stale exports](stale-exports.md)
- [Stamps in exported rows](stamps-in-exported-rows.md)
- [Telling edits from respellings](telling-edits-from-respellings.md)
- [Working copies](working-copies.md)

## Members and keys

- [A join among many members](a-join-among-many-members.md)
- [Revoked authors, and new keys](revoked-authors-and-new-keys.md)
- [Revoking a depot](revoking-a-depot.md)
- [What a member can do to a fleet, and other findings of a review](review.md)

## Interfaces

- [A dict with branches, in Python](python-package.md)
- [Depots share their members' calls](depots-share-their-members-calls.md)
- [Finding records by place and field](finding-by-place.md)
- [Following a depot into PostgreSQL](following-into-postgres.md)
- [Hot keys, large values in scans, and the GIL](hot-keys.md)
- [The HTTP server: threads, tags and the token](http-server.md)
- [Metrics without a crate](metrics-without-a-crate.md)
- [Failures that no caller hears of](failures-that-no-caller-hears-of.md)
- [What an operator is shown, and how a depot is backed up](watching-a-fleet.md)

## Releases and formats

- [An upgrade uses ordinary syncs](an-upgrade-uses-ordinary-syncs.md)
- [A protocol that can grow](protocol-that-grows.md)
- [Format 2, and the upgrade from 0.1](format-2.md)
- [One generation on a link](one-generation-on-a-link.md)
- [Following the upgrade guide with the old programs](upgrading-by-the-guide.md)

## Checks, models and benchmarks

- [A model of what crews did and saw](crew-model.md)
- [CI in lanes](ci-in-lanes.md)
- [Can the store's fault tests fail?](store-fault-tests.md)
- [Checking a fleet whose hosts do not talk](fleet-model.md)
- [Checking the promises from outside](promise-check.md)
- [Checks that are too loose](checks-that-are-too-loose.md)
- [Checking small commits from outside](small-commits-from-outside.md)
- [Every feature under the random faults](every-feature-under-the-faults.md)
- [Which turmoils are steady](which-turmoils-are-steady.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [Measuring the peers fairly](measuring-peers.md)
- [Nights of the first release](nights-of-the-first-release.md)
- [One benchmark of the night](one-benchmark-of-the-night.md)
- [Shaping links without root](link-shaping.md)
- [The baseline](baseline.md)
- [The checks that changed with the fixes](checks-changed-with-the-fixes.md)
- [The checks that changed with the fixes at the limits](checks-changed-at-the-limits.md)
- [The checks that changed for release 0.5](checks-changed-for-0-5.md)
- [The whole fleet on separate machines](the-whole-fleet.md)
- [The night of 0.5](the-night-of-0-5.md)
- [The whole fleet at 0.4](the-whole-fleet-at-0-4.md)
- [Fleets before 0.4](fleets-before-0-4.md)
- [Weighing a night](weighing-a-night.md)
- [What separate machines showed](the-night-on-separate-machines.md)
- [What the fixes since 0.3.0 cost a small night](what-the-fixes-cost.md)
- [What the simulator found](simulator.md)
- [Why each exception to a promise stands](exceptions-to-the-promises.md)

## The shape of the code and the docs

- [ARM, and one crate for the operating system](arm-and-the-os-crate.md)
- [Splitting the crate](splitting-the-crate.md)
- [Owners for tables](owners-for-tables.md)
- [A manual of recipes](a-manual-of-recipes.md)
- [Promises that left the docs](promises-that-left-the-docs.md)
- [Each table has a nature](each-table-has-a-nature.md)
- [Owners for commits, and layers that a test checks](owners-and-layers.md)
- [Tables and types](tables-and-types.md)
- [Vans and depots own their state](vans-and-depots-own-their-state.md)
- [Work that is in the history but not in the product](the-unreleased-work.md)
