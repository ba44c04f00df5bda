# V553. A restored device that met a van first lost a save

**Found by** the review of the core, on the real programs.

**How it showed.** A device was restored, and synced with a van and then with the depot. After the depot was restored too, a confirmed save was gone from both.

**Cause.** The device asked for a commit of its own only in the round that first listed it. The van had no copy, and the device never asked again.

**Fix.** The device notes each such commit in the batch that installs the slice, with the ledger that it had before. It asks every depot for them, by link or by bundle, until they come.

**Cost.** A new table, `unreturned/`, field 12 of `Ask` and field 8 of a bundle's `Reply`. A commit that no depot may give, such as one outside the member's present limits, is asked for in every round with a depot.

**Test.** `a_restored_device_gets_from_a_depot_the_commits_that_a_van_could_not_give`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`.
