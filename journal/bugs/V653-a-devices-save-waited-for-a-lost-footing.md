# V653. A device's save waited for a lost footing

**Found by** random syncs, bundles and restores of the real programs.

**How it showed.** After a second restore of the only depot, a save that a van had carried never merged, though all real work was back.

**Cause.** The van supplied the commit's ledger, which listed a footing that the restore had lost. The van had never moved to that mainline, so it had no copy.

**Fix.** A depot writes off lost footings by itself, once a commit lacks nothing else and no depot has its mainline. It does the same for such a write-off that is lost in turn. A footing that turns up still merges.

**Cost.** One more empty commit in the log.

**Test.** `a_save_that_a_van_carries_waits_for_no_lost_footing`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`.
