# R2028. A revert left the second copy of an edit, and did not say so

**Found by** an independent test, with a script on real processes.

**How it showed.** A device of 0.3 had saved an edit twice. `revert --key` exited with 0, and the key read as before.

**Cause.** The second commit names the first as its original. But a depot carried a revert over to the other only if it was of one whole commit. We first thought that nothing linked the two.

**Fix.** Any other revert names the equal writes of the merged copy itself. It also counts the keys that still show what it withdrew, since unrelated commits can make the same edit.

**Open.** A rejection takes only the held copy, and a copy that arrives after a narrowed revert stays. `a_narrowed_revert_takes_a_copy_from_under_0_3_that_arrives_later` shows the second, and is expected to fail.

**Test.** `a_narrowed_revert_takes_both_copies_of_an_edit_that_was_saved_again_under_0_3` in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`, and `a_revert_says_when_another_commit_has_the_same_edit` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
