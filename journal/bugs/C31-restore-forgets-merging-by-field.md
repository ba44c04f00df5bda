# C31. A restored lone depot forgot `--merge-fields`

**Found by** an earlier reading of the code, and then shown on the real programs. e7d3cb9 has it too.

**How it showed.** An operator changed the setting after the last backup. The restored depot had the old choice for good, and gave it to new vans, while the
other vans kept the new one. All replicas still agreed on mainline, but some commits merged by a rule that the operator had given up.

**Cause.** The policy was not signed, so a depot could not believe a van about it.

**Fix.** A depot signs the policy. A van keeps that word and gives it to depots, by link and bundle. It counts while its signer is a depot in good standing.

**Test.** `a_restored_depot_hears_from_a_van_how_the_fleet_merges`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. It failed without the fix.

**Cost.** About 110 bytes each way for a link or a bundle, and only in a fleet that has changed the setting. The new field and record are ones that e7d3cb9 ignores.
What the depot commits before the first van calls has the old choice.
Nothing on its disk can tell it otherwise. Each commit records the choice that it knew, so every replica still merges it alike.
