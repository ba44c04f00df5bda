# R2028. A revert left the second copy of an edit, and did not say so

**Found by** an independent test, with a script on real processes.

**How it showed.** A device of 0.3 had saved an edit twice. `revert --key` exited with 0, and the key read as before.

**Cause.** The second commit names the first as its original. But a depot carried a revert over to the other only if it was of one whole commit. We first thought that nothing linked the two.

**Fix.** Any other revert names the equal writes of the merged copy itself. It also counts the keys that still show what it withdrew, since unrelated commits can make the same edit.

**Open.** A rejection takes only the held copy, and a copy that arrives after a narrowed revert stays. `a_narrowed_revert_takes_a_copy_from_under_0_3_that_arrives_later` shows the second, and is expected to fail.

**An attempt.** A depot was made to carry a narrowed revert over to the other copy, as it does a whole one. The first try failed: the late commit is the original, and nothing in it names the copy.
The second looked for copies whenever a footing merges, and passed that test and the crew model. It is not in 0.5.0. It withdraws writes unasked, and there was no time for a second reading, or to measure a restore with thousands of footings.
A rejection should not be carried over. An operator may reject a copy just because it is one, and expect the other to stay.

**Test.** `a_narrowed_revert_takes_both_copies_of_an_edit_that_was_saved_again_under_0_3` in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`, and `a_revert_says_when_another_commit_has_the_same_edit` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
