# T216: a barred commit failed all of a device's syncs

**Found by** a review of the guards on members.

**How it showed.** After a write-off, a device in good standing neither delivered work nor got mainline.

**Cause.** The depot asked for the commit again, refused it, and failed the round.

**Fix.** It does not ask for a barred commit that it holds, and passes over one that is written off.

**Test.** `a_thiefs_commit_that_was_written_off_stays_out_and_stops_nothing` in `a_member_stays_within_its_limits.rs`.
