# R218. Restoring one record reverted its neighbours

**Found by** following the manual as a user.

**How it showed.** The runbook's recipe also reverted longer keys.

**Cause.** `revert` could be narrowed only by a prefix or bounds.

**Fix.** `revert` and `reject` take `--key`, and the runbook uses it.

**Test.** `the_default_limits_release_no_member_and_one_key_can_be_reverted`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
