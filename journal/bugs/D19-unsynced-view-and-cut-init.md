# D19. A read-only view showed an unsynced save, and a killed `init` left a dead end

**Found by** an earlier review.

**How it showed.** A reader on a read-only mount was shown a value that a cut took back. After a kill, `init` and every other
command refused the folder.

**Cause.** Such a reader took the end of the log for durable. The store exists before the identity does.

**Fix.** The reader syncs the log first if it ends in an unmarked commit. `init` finishes a store that holds no record.

**Tests.** `what_it_is_shown_survives_a_power_cut` in the store's tests, and `an_init_that_is_cut_short_can_be_run_again` in
`crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** None.
