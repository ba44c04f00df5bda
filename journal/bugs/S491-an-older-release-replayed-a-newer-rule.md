# S491. An older release replayed a commit of a newer rule

**Found by** a test of upgrades on an unreleased build.

**How it showed.** A depot merged a commit of rule 10. Larch 0.3 then merged a late commit there, after the operator went back, or because its `serve` still ran. Two depots with the same commits had two mainlines for good.

**Cause.** Only the inbox is checked for unknown rules. Nothing tied a new rule to the store's record of upgrades, and nothing kept an upgrade from running under a 0.2 or 0.3 process.

**Fix.** The store records an edition, which is the number of migration steps plus the number of known rules, so no rule can be added without raising it. Each process locks a byte that names its edition. An upgrade keeps newcomers out, and is refused while any process has not named the same one. That costs one lock for each opening.

**Test.** Those in `crates/larchdb/src/replica/migration/progress.rs`.
