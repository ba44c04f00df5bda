# T216: a barred commit failed all of a device's syncs

**Found by** a review of the guards on members.

**How it showed.** After a write-off, a device in good standing neither delivered work nor got mainline.

**Cause.** The depot asked for the commit again, refused it, and failed the round.

**Fix.** It does not ask for a barred commit that it holds, and passes over one that is written off.

**Test.** `a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator` in `a_member_stays_within_its_limits.rs`.
