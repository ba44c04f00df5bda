# R217. `policy --default` merged a held contractor's work

**Found by** following the manual as a user.

**How it showed.** The command that ends a practice limit also let a contractor's work in.

**Cause.** It replaced the whole policy.

**Fix.** It resets only the limits.

**Test.** `the_default_limits_release_no_member_and_one_key_can_be_reverted`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
